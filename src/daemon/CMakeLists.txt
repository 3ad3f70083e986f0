# No I/O: the simulation links it too.
add_library(overlay_host_state STATIC host_state.cc table_set.cc)
target_link_libraries(overlay_host_state PUBLIC overlay_host_api)

overlay_add_proto(overlay_daemon_schema FILES admin.proto state.proto LIBRARIES overlay_schema)

add_library(overlay_admin STATIC admin_channel.cc)
target_link_libraries(overlay_admin PUBLIC overlay_common overlay_daemon_schema)
