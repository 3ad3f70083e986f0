file(READ dashboard/index.html dashboard_html)
file(READ dashboard/dashboard.css dashboard_css)
file(READ dashboard/dashboard.js dashboard_js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
  dashboard/index.html dashboard/dashboard.css dashboard/dashboard.js)
configure_file(dashboard/assets.h.in
  ${PROJECT_BINARY_DIR}/generated/controller/dashboard_assets.h @ONLY)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main[.]cc$")
add_library(overlay_controller STATIC ${sources})
target_link_libraries(overlay_controller PUBLIC
  overlay_credentials overlay_http overlay_inventory overlay_message_json overlay_protocol
  overlay_certificates overlay_fleet_api overlay_policy overlay_reported_port overlay_store
  absl::synchronization absl::time OpenSSL::Crypto PkgConfig::systemd prometheus-cpp::core)

add_executable(overlay-controller main.cc)
target_link_libraries(overlay-controller PRIVATE overlay_controller)
