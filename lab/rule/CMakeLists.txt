add_library(overlay_rule STATIC rule.cc)
target_link_libraries(overlay_rule PUBLIC absl::inlined_vector)
