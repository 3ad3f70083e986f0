# No I/O: the simulation links it too.
add_library(overlay_host_state STATIC
  membership/host_state.cc membership/start_sequence.cc membership/table_set.cc)
target_link_libraries(overlay_host_state PUBLIC overlay_host_api)

overlay_add_proto(overlay_daemon_schema FILES admin.proto state.proto LIBRARIES overlay_schema)

add_library(overlay_admin STATIC admin_channel.cc handover/keeper_protocol.cc)
target_link_libraries(overlay_admin PUBLIC overlay_common overlay_daemon_schema)

# The agent of an unmanaged host links it too.
add_library(overlay_controller_client STATIC membership/controller_client.cc)
target_link_libraries(overlay_controller_client PUBLIC overlay_credentials overlay_host_api overlay_io)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX
  "/(admin_channel|codecs_[a-z]+|controller_client|host_state|keeper_protocol|main|start_sequence|table_set)[.]cc$")
add_library(overlay_daemon STATIC ${sources})
target_link_libraries(overlay_daemon PUBLIC
  overlay_admin overlay_bridge overlay_controller_client overlay_datapath overlay_host_state overlay_http overlay_io overlay_rule_text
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
