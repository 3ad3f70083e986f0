overlay_embed_bpf(arrival_sample owner_change socket_redirect steering)

add_library(overlay_bridge STATIC
  arrival_sample.cc bpf_object.cc socket_redirect.cc uplink_offloads.cc
  adoption_record.cc bpf_map.cc device_identity.cc guest_directory.cc netlink.cc other_bridges.cc port_binder.cc
  port_identity.cc residency.cc steering.cc vxlan_network.cc tap_marks.cc tc_hook.cc tunnel_settings.cc
  clsact_qdisc.cc destinations.cc hold_device.cc owner_change.cc packet_hold.cc new_port_hold.cc port_queues.cc)
target_link_libraries(overlay_bridge PUBLIC
  overlay_io overlay_schema absl::strings nlohmann_json::nlohmann_json PkgConfig::xxhash)
