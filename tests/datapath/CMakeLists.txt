add_library(overlay_test_fleet STATIC test_fleet.cc)
target_link_libraries(overlay_test_fleet PUBLIC overlay_datapath overlay_vxlan overlay_geneve)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
overlay_add_test(datapath_test SHARDS 8 SOURCES ${sources} LIBRARIES overlay_test_fleet)

add_executable(measure_broadcast measure_broadcast.cc)
target_link_libraries(measure_broadcast PRIVATE overlay_test_fleet)
set_target_properties(measure_broadcast PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
