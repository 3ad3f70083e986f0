overlay_add_test(control_test
  SOURCES inventory_edit_test.cc inventory_file_test.cc rollout_test.cc table_encoder_test.cc
    relay_edit_test.cc rule_edit_test.cc update_queue_test.cc peer_sampler_test.cc
    restore_sequence_test.cc
  LIBRARIES overlay_controller overlay_host_state)

add_executable(mock_fleet mock_fleet.cc)
target_link_libraries(mock_fleet PRIVATE overlay_credentials overlay_host_api overlay_inventory)
add_executable(change_load change_load.cc)
target_link_libraries(change_load PRIVATE overlay_operator_client)
set_target_properties(change_load mock_fleet
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

foreach(topic access capacity contract cost dashboard diagnosis edit_batch etcd_client exempt faults
    inventory lost_changes path_findings recovery releases repeated_edits restore rules scale snapshot stages waits waves)
  add_test(NAME control_${topic}_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
    ${CMAKE_CURRENT_SOURCE_DIR}/test_${topic}.py)
  set_tests_properties(control_${topic}_test PROPERTIES LABELS system PROCESSORS 1 TIMEOUT 400
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
