# No I/O: the simulation links it too.
add_library(overlay_host_state STATIC host_state.cc table_set.cc)
target_link_libraries(overlay_host_state PUBLIC overlay_host_api)

overlay_add_proto(overlay_daemon_schema FILES admin.proto state.proto LIBRARIES overlay_schema)

add_library(overlay_admin STATIC admin_channel.cc)
target_link_libraries(overlay_admin PUBLIC overlay_common overlay_daemon_schema)

# The agent of an unmanaged host links it too.
add_library(overlay_controller_client STATIC controller_client.cc)
target_link_libraries(overlay_controller_client PUBLIC overlay_credentials overlay_host_api overlay_io)

add_library(overlay_daemon STATIC
  admin_server.cc adopted_ports.cc command_runner.cc config.cc daemon.cc
  data_plane.cc device_keeper.cc event_loop.cc event_queue.cc event_stream.cc handover.cc handover_source.cc
  handover_target.cc heap_reserve.cc leaving_guests.cc link_watch.cc
  legacy_runtime_files.cc realtime_priority.cc record_file.cc
  metrics_server.cc owner_change_server.cc guest_processes.cc port_sockets.cc port_table.cc service_user.cc signals.cc start_gate.cc state_file.cc status_report.cc
  port_capture.cc provisional_tables.cc reachability_check.cc task_queue.cc start_check_runner.cc
  keeper_client.cc keeper_protocol.cc kept_session.cc session_checkpoints.cc
  released_names.cc shared_address_monitor.cc socket_guest_files.cc
  tap_devices.cc unmanaged_host_gate.cc worker.cc)
target_link_libraries(overlay_daemon PUBLIC
  overlay_admin overlay_bridge overlay_controller_client overlay_datapath overlay_host_state overlay_http overlay_io
  nlohmann_json::nlohmann_json prometheus-cpp::core
  PkgConfig::systemd PkgConfig::xxhash)

add_library(overlay_daemon_main OBJECT main.cc)
target_link_libraries(overlay_daemon_main PUBLIC overlay_daemon absl::synchronization)

# The dynamic loader needs as long for these 50 libraries as the rest of a start takes. The archives
# precede the shared libraries, which --as-needed then drops. See journal/daemon-start.md.
if(NOT OVERLAY_SANITIZE)
  set(names ${grpc_LIBRARIES} protobuf)
  list(FILTER names INCLUDE REGEX "^(grpc|gpr|address_sorting|re2|upb|protobuf|absl_)")
  list(REMOVE_DUPLICATES names)
  list(TRANSFORM names REPLACE "(.+)" "-l:lib\\1.a" OUTPUT_VARIABLE static_libraries)
endif()

function(overlay_add_daemon name codecs_file)
  add_executable(${name} ${codecs_file})
  target_link_libraries(${name} PRIVATE ${static_libraries} overlay_daemon_main ${ARGN})
endfunction()

overlay_add_daemon(overlayd codecs_both.cc overlay_${OVERLAY_OLD_FORMAT} overlay_${OVERLAY_NEW_FORMAT})
overlay_add_daemon(overlayd-${OVERLAY_OLD_FORMAT} codecs_old.cc overlay_${OVERLAY_OLD_FORMAT})
overlay_add_daemon(overlayd-${OVERLAY_NEW_FORMAT} codecs_new.cc overlay_${OVERLAY_NEW_FORMAT})
