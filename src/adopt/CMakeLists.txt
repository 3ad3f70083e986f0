add_library(overlay_adopt STATIC
  adoption.cc agent.cc boot_gate.cc daemon_client.cc delivery_check.cc fdb_monitor.cc fdb_sync.cc
  host_sync.cc host_view.cc import.cc libvirt_hook.cc owner_change.cc path_spread.cc preconditions.cc
  state_directory.cc underlay_check.cc uplink_check.cc vxlan_settings.cc)
target_link_libraries(overlay_adopt PUBLIC
  overlay_admin overlay_bridge overlay_controller_client overlay_host_state overlay_inventory pugixml)

add_executable(overlay-adopt commands.cc main.cc)
target_link_libraries(overlay-adopt PRIVATE overlay_adopt overlay_operator_client PkgConfig::systemd)

install(PROGRAMS libvirt-hook DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay)
