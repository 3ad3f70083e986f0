add_library(overlay_bench STATIC
  generator/cpu_placement.cc generator/frame_device.cc generator/guest_group.cc generator/mirror.cc)
target_link_libraries(overlay_bench PUBLIC overlay_common overlay_virtio overlay_wire)

add_executable(bench-generator generator/main.cc)
target_link_libraries(bench-generator PRIVATE
  overlay_bench absl::strings nlohmann_json::nlohmann_json)

add_executable(bench-copy-limit tools/copy_limit.cc)
target_link_libraries(bench-copy-limit PRIVATE overlay_common)

add_executable(bench-guest-relay tools/guest_relay.cc tools/offload_driver.cc)
target_link_libraries(bench-guest-relay PRIVATE overlay_common overlay_virtio)

add_executable(bench-tcp-streams tools/tcp_streams.cc)
target_link_libraries(bench-tcp-streams PRIVATE overlay_common nlohmann_json::nlohmann_json)

add_executable(bench-packing tools/packing.cc)
target_link_libraries(bench-packing PRIVATE overlay_common)
