# add_fleet_tests(PREFIX FILE [FUNCTION...]): one CTest entry for each test function in a pytest file
# that uses this harness. Each FUNCTION runs only in the Extended configuration.
include(${CMAKE_CURRENT_LIST_DIR}/../interop/lab_tests.cmake)

function(add_fleet_tests)
  set(pytest_command ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/run)
  add_lab_tests(${ARGV})
endfunction()
