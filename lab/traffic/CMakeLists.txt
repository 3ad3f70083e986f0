overlay_add_proto(overlay_traffic_records FILES records.proto)

add_library(overlay_traffic_plan STATIC frame_builder.cc plan.cc sequence_set.cc workload.cc)
target_link_libraries(overlay_traffic_plan PUBLIC
  overlay_traffic_records overlay_common absl::flat_hash_map nlohmann_json::nlohmann_json)

add_library(overlay_traffic STATIC
  event_streams.cc generator.cc guest_port.cc guest_set.cc reassembler.cc receiver.cc sender.cc)
target_link_libraries(overlay_traffic PUBLIC overlay_traffic_plan overlay_virtio
  absl::flat_hash_set absl::node_hash_map)

add_executable(overlay-traffic main.cc)
target_link_libraries(overlay-traffic PRIVATE overlay_traffic)
