add_library(overlay_inventory STATIC
  change_journal.cc edit.cc inventory.cc inventory_file.cc mtu.cc table_encoder.cc validation.cc vxlan_port.cc)
target_link_libraries(overlay_inventory PUBLIC
  overlay_common overlay_protocol overlay_control_schema overlay_operator_api overlay_rule_text
  absl::flat_hash_map absl::flat_hash_set)
target_sources(overlay_inventory PRIVATE reported_entries.cc rule_file.cc rules.cc tag_names.cc)

add_library(overlay_reported_port STATIC reported_port.cc)
target_link_libraries(overlay_reported_port PUBLIC overlay_host_api overlay_inventory)
