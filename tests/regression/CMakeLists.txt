set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS extended.txt isolation.txt)
file(STRINGS extended.txt extended_names)
file(STRINGS isolation.txt isolation_names)
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*-*.py */*-*.sh)
file(GLOB markers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.xfail)

foreach(name IN LISTS extended_names isolation_names)
  if(NOT ${name}.py IN_LIST scripts AND NOT ${name}.sh IN_LIST scripts)
    message(FATAL_ERROR "extended.txt or isolation.txt lists ${name}, which is no script")
  endif()
endforeach()

# add_regression_test(SCRIPT [CONTROL]). CONTROL runs the script with --control.
function(add_regression_test script)
  cmake_parse_arguments(PARSE_ARGV 1 ARG CONTROL "" "")
  cmake_path(REMOVE_EXTENSION script OUTPUT_VARIABLE name)
  file(STRINGS ${script} previous_release_lines REGEX PREVIOUS_RELEASE)
  set(test_name regression_${name})
  set(labels system regression)
  if(previous_release_lines OR name IN_LIST extended_names)
    set(configurations CONFIGURATIONS Extended)
  endif()
  if(ARG_CONTROL)
    string(APPEND test_name _control)
    set(options --control)
    # An expected failure proves its bug only if the script passes without the trigger.
    if(NOT ${name}.xfail IN_LIST markers)
      set(configurations CONFIGURATIONS Extended)
    endif()
  elseif(previous_release_lines AND NOT name MATCHES "^(package|underlay)/")
    # Those of underlay/ only compare their rates with that release.
    # Those of package/ need mmdebstrap and a download.
    list(APPEND labels upgrade)
  elseif(name IN_LIST isolation_names)
    list(APPEND labels isolation)
  endif()
  add_test(NAME ${test_name} ${configurations} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${options})
  set_tests_properties(${test_name} PROPERTIES LABELS "${labels}" TIMEOUT 400 ENVIRONMENT
    "OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PREVIOUS_RELEASE=${PROJECT_BINARY_DIR}/previous-release/bin")
  if(previous_release_lines)
    set_tests_properties(${test_name} PROPERTIES FIXTURES_REQUIRED previous_release)
  endif()
  file(STRINGS ${script} guest_lines REGEX QemuGuest)
  if(guest_lines)
    set_property(TEST ${test_name} APPEND PROPERTY FIXTURES_REQUIRED guest_image)
  endif()
  if(name IN_LIST extended_names)
    set_tests_properties(${test_name} PROPERTIES RUN_SERIAL TRUE)
  endif()
endfunction()

foreach(script IN LISTS scripts)
  add_regression_test(${script})
  if(script MATCHES "\\.py$")
    add_regression_test(${script} CONTROL)
  endif()
endforeach()

# A script has no network for the download.
add_test(NAME regression_guest_image CONFIGURATIONS Extended
  COMMAND flock ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
    ${PROJECT_SOURCE_DIR}/tests/interop/guest/build-image ${PROJECT_BINARY_DIR}/guest)
set_tests_properties(regression_guest_image PROPERTIES FIXTURES_SETUP guest_image)

add_test(NAME regression_runner COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
  ${CMAKE_CURRENT_SOURCE_DIR}/test_run.py)
set_tests_properties(regression_runner PROPERTIES LABELS unit)
