# add_lab_tests(PREFIX FILE [FUNCTION...]): one CTest entry for each test function in a pytest file
# that uses running_lab.py. The tests mostly wait for leases and stages, so they run side by side.
# Each FUNCTION runs only in the Extended configuration.
function(add_lab_tests prefix file)
  if(NOT DEFINED pytest_command)
    set(pytest_command /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)
  endif()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(STRINGS ${file} definitions REGEX "^def test_")
  foreach(definition IN LISTS definitions)
    string(REGEX MATCH "test_([a-z0-9_]+)" function ${definition})
    set(name ${prefix}_${CMAKE_MATCH_1})
    set(configurations)
    if(function IN_LIST ARGN)
      set(configurations CONFIGURATIONS Extended)
    endif()
    add_test(NAME ${name} ${configurations}
      COMMAND ${pytest_command} ${CMAKE_CURRENT_SOURCE_DIR}/${file}::${function})
    set_tests_properties(${name} PROPERTIES LABELS system TIMEOUT 600 ENVIRONMENT
      "OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${CMAKE_CURRENT_FUNCTION_LIST_DIR}")
  endforeach()
endfunction()
