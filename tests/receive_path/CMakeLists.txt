include(../harness/fleet_tests.cmake)
add_fleet_tests(adopt_receive test_packets.py)
add_fleet_tests(adopt_receive test_order.py)
