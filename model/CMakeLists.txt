# add_model_tests(MODEL VARIANT...): the model must pass, and must fail with each macro VARIANT.
function(add_model_tests model)
  set(check ${CMAKE_CURRENT_SOURCE_DIR}/check ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  add_test(NAME model_${model} COMMAND ${check} pass)
  set_tests_properties(model_${model} PROPERTIES LABELS model)
  foreach(variant IN LISTS ARGN)
    string(TOLOWER model_${model}_${variant} name)
    add_test(NAME ${name} COMMAND ${check} fail -D${variant})
    set_tests_properties(${name} PROPERTIES LABELS model)
  endforeach()
endfunction()

add_model_tests(stages
  NO_ROLLBACK_BARRIER NO_FORWARD_BARRIER NO_EPOCH_CHECK TRUST_DISK CONFIRM_BEFORE_SAVE)
add_model_tests(leases
  LEASE_FROM_GRANT NO_NONCE NO_CLOSE_DELAY NO_PACKET_LIFETIME NO_BACKLOG_READ NO_START_GATE
  NO_RESTART_DELAY NO_HOLDER_RECORD NO_RELEASE_NONCE NO_VOID_GRANT NO_RELEASE_DRAIN)

file(GLOB sources CONFIGURE_DEPENDS moves/*.cc)
add_executable(overlay-move-model ${sources})
target_link_libraries(overlay-move-model PRIVATE absl::flat_hash_set CLI11::CLI11 fmt::fmt)
set_target_properties(overlay-move-model PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

function(add_move_model_test name)
  add_test(NAME model_moves_${name} COMMAND overlay-move-model ${ARGN})
  set_tests_properties(model_moves_${name} PROPERTIES LABELS model TIMEOUT 300)
endfunction()

add_move_model_test(one_move --faults 1)
add_move_model_test(silence --walks 3000 --hosts 4 --vms 3 --senders 3 --moves 4 --frames 4 --silence)
add_move_model_test(faults --walks 20000 --senders 2 --moves 4 --frames 3 --faults 5)
add_move_model_test(reboots --walks 30000 --moves 2 --faults 3 --only-reboots)
add_move_model_test(edits --walks 20000 --vms 3 --senders 2 --moves 2 --frames 3 --edits 2)
add_move_model_test(edits_with_faults --walks 20000 --moves 2 --edits 2 --faults 2)

# The search must find VIOLATION once RULE is removed.
function(add_move_rule_test rule violation)
  add_move_model_test(without_${rule} --without ${rule} ${ARGN})
  set_tests_properties(model_moves_without_${rule} PROPERTIES
    PASS_REGULAR_EXPRESSION "violation: ${violation}")
endfunction()

set(walks --walks 2000000 --moves 2)
foreach(rule drain-previous-host await-source withhold-lease await-retirement)
  add_move_rule_test(${rule} loss ${walks})
endforeach()
foreach(rule sync-before-grant refuse-old-location)
  add_move_rule_test(${rule} "(loss|reordering)" ${walks})
endforeach()
foreach(rule confirm-source drain-target one-owner cut-pulled-frames grant-after-return
    unsent-first discard-retired-log reset-port)
  add_move_rule_test(${rule} reordering ${walks} --hosts 2 --faults 2)
endforeach()
foreach(rule directed-copies refuse-shared-copies)
  add_move_rule_test(${rule} duplicate ${walks} --vms 3)
endforeach()
add_move_rule_test(log-locations loss ${walks} --hosts 4 --distinct-hosts)
add_move_rule_test(record-grants reordering --hosts 2 --faults 2)
add_move_rule_test(doubt-after-reboot loss ${walks} --faults 3 --only-reboots)
add_move_rule_test(refuse-earlier-boot loss --faults 1)
add_move_rule_test(prune-grants loss ${walks} --edits 2)
add_move_rule_test(rename-keeps-placement "(loss|reordering)" ${walks} --edits 1)
foreach(rule discard-cold-broadcasts discard-pulled-broadcasts)
  add_move_rule_test(${rule} duplicate ${walks} --vms 3 --edits 1)
endforeach()
