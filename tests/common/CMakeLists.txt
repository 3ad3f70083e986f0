overlay_add_test(common_test
  SOURCES address_test.cc file_test.cc toml_reader_test.cc unix_socket_test.cc
  LIBRARIES overlay_common)
