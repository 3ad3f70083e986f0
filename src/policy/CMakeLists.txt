file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(overlay_policy STATIC ${sources})
target_link_libraries(overlay_policy PUBLIC overlay_schema overlay_wire absl::flat_hash_map)
