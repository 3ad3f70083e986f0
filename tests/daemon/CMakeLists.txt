overlay_add_test(daemon_test
  SOURCES admin_channel_test.cc event_stream_test.cc host_state_test.cc poll_budget_test.cc port_scheduler_test.cc
    reachability_check_test.cc
    record_file_test.cc start_barrier_test.cc start_sequence_test.cc state_file_test.cc
  LIBRARIES overlay_daemon)

foreach(topic command_line controller_stream port_tools devices dscp full_runtime_directory handover
    install metrics_clients port_identity reboot restart service_user)
  add_test(NAME daemon_${topic}_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
    ${CMAKE_CURRENT_SOURCE_DIR}/test_${topic}.py)
  set_tests_properties(daemon_${topic}_test PROPERTIES LABELS system PROCESSORS 1 TIMEOUT 300
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

include(../interop/lab_tests.cmake)
add_lab_tests(daemon test_restored_disk.py)
