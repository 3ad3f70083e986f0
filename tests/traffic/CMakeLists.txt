overlay_add_test(traffic_test
  SOURCES frame_test.cc generator_test.cc plan_test.cc sequence_set_test.cc
  LIBRARIES overlay_traffic overlay_io overlay_wire)
