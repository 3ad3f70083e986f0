file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(commands|join|main)[.]cc$")
add_library(overlay_adopt STATIC ${sources})
target_link_libraries(overlay_adopt PUBLIC
  overlay_admin overlay_bridge overlay_controller_client overlay_host_state overlay_reported_port pugixml
  yaml-cpp)

add_executable(overlay-adopt commands.cc join.cc main.cc)
target_link_libraries(overlay-adopt PRIVATE
  overlay_adopt overlay_certificates overlay_operator_client PkgConfig::systemd)

install(PROGRAMS enable-host libvirt-hook DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay)
install(FILES ${PROJECT_SOURCE_DIR}/packaging/examples/adoption.conf
  DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay)
