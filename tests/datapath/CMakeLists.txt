add_library(overlay_test_fleet STATIC test_fleet.cc)
target_link_libraries(overlay_test_fleet PUBLIC overlay_datapath overlay_vxlan overlay_geneve)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
overlay_add_test(datapath_test SHARDS 8 SOURCES ${sources} LIBRARIES overlay_test_fleet)
