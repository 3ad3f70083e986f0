overlay_add_proto(overlay_schema FILES tables.proto diagnostics.proto)
target_sources(overlay_schema PRIVATE rule.cc)
target_link_libraries(overlay_schema PRIVATE fmt::fmt)
overlay_add_proto(overlay_host_api GRPC FILES host_api.proto LIBRARIES overlay_schema)
overlay_add_proto(overlay_control_schema FILES inventory.proto waves.proto LIBRARIES overlay_schema)
overlay_add_proto(overlay_operator_api GRPC FILES operator_api.proto LIBRARIES overlay_control_schema)
overlay_add_proto(overlay_fleet_api GRPC FILES fleet_api.proto LIBRARIES overlay_schema)
overlay_add_proto(overlay_store_schema FILES store.proto LIBRARIES overlay_operator_api overlay_host_api)

# For the clients of the operator API.
install(FILES diagnostics.proto fleet_api.proto inventory.proto operator_api.proto tables.proto waves.proto
  DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay/schema)

add_library(overlay_message_json STATIC message_json.cc)
target_link_libraries(overlay_message_json PUBLIC nlohmann_json::nlohmann_json protobuf::libprotobuf)

add_library(overlay_rule_text STATIC rule_text.cc)
target_link_libraries(overlay_rule_text PUBLIC overlay_schema PRIVATE absl::strings fmt::fmt)
