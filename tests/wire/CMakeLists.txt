file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
overlay_add_test(wire_test
  SOURCES ${sources}
  LIBRARIES overlay_wire overlay_vxlan overlay_geneve)
