add_library(overlay_operator_client STATIC fleet_client.cc operator_client.cc)
target_link_libraries(overlay_operator_client PUBLIC
  overlay_credentials overlay_fleet_api overlay_operator_api overlay_inventory absl::random_random)

add_executable(overlayctl
  command_context.cc credentials.cc fleet_commands.cc inventory_commands.cc main.cc
  read_commands.cc rollout_commands.cc rule_commands.cc text_output.cc)
target_link_libraries(overlayctl PRIVATE
  overlay_inventory overlay_message_json overlay_operator_client overlay_certificates absl::time)
