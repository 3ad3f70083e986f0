overlay_add_proto(overlay_wire_record FILES wire_record.proto LIBRARIES overlay_traffic_records)

add_library(overlay_wire_recorder STATIC wire_recorder.cc)
target_link_libraries(overlay_wire_recorder PUBLIC overlay_wire_record overlay_traffic_plan)

add_library(overlay_check STATIC
  accounting.cc delay_checker.cc delivery_checker.cc ecn_checker.cc evidence.cc
  fallback_deadlines.cc fault_log.cc findings.cc scheduling_room.cc
  format_checker.cc history.cc history_parser.cc isolation_checker.cc max_delay.cc metrics.cc
  mtu_model.cc order_checker.cc policy.cc report.cc size_checker.cc stage_checker.cc transitions.cc)
target_link_libraries(overlay_check PUBLIC overlay_rule overlay_wire_recorder absl::btree absl::node_hash_map Threads::Threads)

add_executable(overlay-check main.cc)
target_link_libraries(overlay-check PRIVATE overlay_check)
