add_library(overlay_fabric STATIC
  config.cc control_server.cc counters.cc fabric.cc machine_link.cc packet.cc pcap_writer.cc
  router.cc rule.cc tap_device.cc worker.cc)
target_link_libraries(overlay_fabric PUBLIC
  overlay_common overlay_virtio overlay_wire overlay_wire_recorder
  absl::flat_hash_map nlohmann_json::nlohmann_json PkgConfig::netlink)

add_executable(overlay-fabric main.cc)
target_link_libraries(overlay-fabric PRIVATE overlay_fabric)
