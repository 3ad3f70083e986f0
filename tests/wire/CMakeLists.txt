overlay_add_test(wire_test
  SOURCES codec_test.cc headers_test.cc inner_frame_test.cc
  LIBRARIES overlay_wire overlay_vxlan overlay_geneve)
