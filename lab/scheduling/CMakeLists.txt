add_executable(overlay-scheduling-monitor main.cc)
target_link_libraries(overlay-scheduling-monitor PRIVATE overlay_common absl::flat_hash_map absl::strings)
