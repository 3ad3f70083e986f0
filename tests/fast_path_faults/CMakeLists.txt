function(add_fault_test name timeout)
  cmake_parse_arguments(PARSE_ARGV 2 test "" "CONFIGURATIONS" "ARGUMENTS")
  add_test(NAME fast_path_faults_${name} CONFIGURATIONS ${test_CONFIGURATIONS}
    COMMAND ${PROJECT_SOURCE_DIR}/tests/harness/run ${test_ARGUMENTS}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(fast_path_faults_${name} PROPERTIES LABELS system TIMEOUT ${timeout}
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endfunction()

add_fault_test(checker 600 ARGUMENTS -k planted_faults)
add_fault_test(tenants 600 ARGUMENTS -k "equal_addresses and bypass-wire")
add_fault_test(rules 600 ARGUMENTS -k "rules_and_removals and bypass-wire-switched")
add_fault_test(sources 600 ARGUMENTS -k "forged_source and bypass-wire-switched")
add_fault_test(gro 600 ARGUMENTS -k "gro_keeps and bypass-wire")
add_fault_test(restart 600 ARGUMENTS -k "punt_during and bypass-wire-managed-sender")
add_fault_test(slow_path_restart 600 ARGUMENTS -k "keeps_the_slow_path and bypass-wire-3-legacy")
add_fault_test(stalled_segment 600 ARGUMENTS -k "small_segment and bypass-wire")

foreach(variant bypass-wire bypass-offload bridged-wire bridged-offload)
  add_fault_test(${variant} 3600 CONFIGURATIONS Extended
    ARGUMENTS -k "${variant} and not previous_release")
  # Its bulk TCP would take the CPUs of other tests' generators.
  set_tests_properties(fast_path_faults_${variant} PROPERTIES PROCESSORS 4)
endforeach()

# An expected failure in some runs: journal/bulk-tcp-after-a-punt.md.
add_fault_test(dead_path_under_bulk_tcp 600 CONFIGURATIONS Extended
  ARGUMENTS -rxX -k "stall_bulk_tcp and bypass-wire")
set_tests_properties(fast_path_faults_dead_path_under_bulk_tcp PROPERTIES PROCESSORS 4)

add_fault_test(upgrade 1200 CONFIGURATIONS Extended ARGUMENTS -k previous_release)
set_tests_properties(fast_path_faults_upgrade PROPERTIES FIXTURES_REQUIRED previous_release)
set_property(TEST fast_path_faults_upgrade APPEND PROPERTY
  ENVIRONMENT PREVIOUS_RELEASE=${PROJECT_BINARY_DIR}/previous-release/bin)
