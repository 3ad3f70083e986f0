overlay_embed_bpf(fast_path/change_filter)
overlay_embed_bpf(fast_path/lane_packets fast_path/transmit_queues owner_change socket_redirect steering)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "[.]bpf[.]cc$")
add_library(overlay_bridge STATIC ${sources})
target_link_libraries(overlay_bridge PUBLIC
  overlay_io overlay_policy overlay_schema absl::strings nlohmann_json::nlohmann_json PkgConfig::xxhash)
