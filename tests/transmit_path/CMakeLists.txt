overlay_add_test(transmit_path_test
  SOURCES classifier_model.cc classifier_test.cc kernel_sender_test.cc
  LIBRARIES overlay_bridge overlay_test_fleet)

include(../harness/fleet_tests.cmake)
add_fleet_tests(adopt_transmit test_transmit.py)
