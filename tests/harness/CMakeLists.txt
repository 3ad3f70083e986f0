include(fleet_tests.cmake)
add_fleet_tests(harness test_streams.py)

add_test(NAME harness_verdicts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run
  ${CMAKE_CURRENT_SOURCE_DIR}/test_verdicts.py)
set_tests_properties(harness_verdicts PROPERTIES LABELS system TIMEOUT 120)
