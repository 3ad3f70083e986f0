file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(commands|main)[.]cc$")
add_library(overlay_adopt STATIC ${sources})
target_link_libraries(overlay_adopt PUBLIC
  overlay_admin overlay_bridge overlay_controller_client overlay_host_state overlay_reported_port pugixml)

add_executable(overlay-adopt commands.cc main.cc)
target_link_libraries(overlay-adopt PRIVATE overlay_adopt overlay_operator_client PkgConfig::systemd)

install(PROGRAMS libvirt-hook DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay)
