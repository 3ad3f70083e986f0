overlay_add_test(adopt_test
  SOURCES owner_change_test.cc
  LIBRARIES overlay_adopt overlay_wire)
