add_library(overlay_test_flows STATIC flows.cc)

overlay_add_test(connection_table_test
  SOURCES connection_table_test.cc steady_packet_test.cc
  LIBRARIES overlay_policy overlay_test_flows overlay_wire)

overlay_add_test(rule_paths_test
  SOURCES enforcers.cc property_test.cc publisher_test.cc stateful_test.cc
  LIBRARIES overlay_bridge overlay_test_fleet overlay_test_flows)
set_tests_properties(rule_paths_test PROPERTIES LABELS system)

include(../harness/fleet_tests.cmake)
add_fleet_tests(rules test_connections.py)
add_fleet_tests(rules test_random_history.py)
