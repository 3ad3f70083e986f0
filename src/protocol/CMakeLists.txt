overlay_add_proto(overlay_engine_state FILES engine_state.proto paths.proto move_state.proto
  LIBRARIES overlay_move_messages overlay_schema)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(overlay_protocol STATIC ${sources})
target_link_libraries(overlay_protocol PUBLIC overlay_engine_state overlay_wire fmt::fmt)
