include(../harness/fleet_tests.cmake)
add_fleet_tests(rule_operation test_security_group.py)
