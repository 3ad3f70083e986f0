file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
overlay_add_test(protocol_test SOURCES ${sources} LIBRARIES overlay_protocol)
