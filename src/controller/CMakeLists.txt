file(READ dashboard/index.html dashboard_html)
file(READ dashboard/dashboard.css dashboard_css)
file(READ dashboard/dashboard.js dashboard_js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
  dashboard/index.html dashboard/dashboard.css dashboard/dashboard.js)
configure_file(dashboard/assets.h.in
  ${PROJECT_BINARY_DIR}/generated/controller/dashboard_assets.h @ONLY)

add_executable(overlay-controller
  command_broker.cc dashboard.cc edit_batch.cc exempt_hosts.cc fleet_state.cc
  health_monitor.cc history.cc host_admission.cc host_directory.cc host_sessions.cc host_stream.cc
  http_server.cc restore.cc rejoin_wait.cc saved_position.cc stale_export.cc
  inventory_driver.cc loss_repair_hosts.cc main.cc memory_budget.cc metrics.cc move_admission.cc mtu_check.cc
  operator_commands.cc operator_service.cc options.cc path_check.cc path_evidence.cc path_gate.cc
  path_prober.cc preflight.cc presence.cc recovery_evidence.cc relay_driver.cc replica.cc
  status.cc telemetry_summary.cc trace.cc
  supported_releases.cc update_queue.cc update_sender.cc waves.cc)
target_link_libraries(overlay-controller PRIVATE
  overlay_credentials overlay_http overlay_inventory overlay_message_json overlay_protocol overlay_store
  absl::synchronization absl::time OpenSSL::Crypto PkgConfig::systemd prometheus-cpp::core)
