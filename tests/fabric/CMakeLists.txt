overlay_add_test(fabric_test SOURCES config_test.cc router_test.cc vhost_user_test.cc
  LIBRARIES overlay_fabric overlay_io)

add_test(NAME fabric_system_test
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(fabric_system_test PROPERTIES LABELS system PROCESSORS 2 TIMEOUT 300
  ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
