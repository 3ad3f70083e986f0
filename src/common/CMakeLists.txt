add_library(overlay_common STATIC
  address.cc file.cc program.cc system_error.cc toml_reader.cc unix_socket.cc)
target_link_libraries(overlay_common PUBLIC
  CLI11::CLI11 fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus absl::strings Threads::Threads)

add_library(overlay_credentials STATIC credentials.cc)
target_link_libraries(overlay_credentials PUBLIC overlay_common PkgConfig::grpc PRIVATE OpenSSL::SSL)

add_library(overlay_http STATIC http_listener.cc)
target_link_libraries(overlay_http PUBLIC overlay_common OpenSSL::SSL PkgConfig::httplib)

add_library(overlay_certificates STATIC certificates.cc)
target_link_libraries(overlay_certificates PUBLIC overlay_common OpenSSL::Crypto)
