file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(overlay_datapath STATIC ${sources})
target_link_libraries(overlay_datapath PUBLIC overlay_policy overlay_protocol absl::btree absl::flat_hash_map)
