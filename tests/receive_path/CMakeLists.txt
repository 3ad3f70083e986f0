include(../harness/fleet_tests.cmake)
add_fleet_tests(adopt_receive test_packets.py)
add_fleet_tests(adopt_receive test_order.py)

overlay_add_test(receive_path_test
  SOURCES punt_tracker_test.cc
  LIBRARIES overlay_datapath overlay_vxlan)
