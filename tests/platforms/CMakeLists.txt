include(../harness/fleet_tests.cmake)
add_fleet_tests(platforms test_settings.py)
