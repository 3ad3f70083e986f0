include(fleet_tests.cmake)
add_fleet_tests(harness test_streams.py)
