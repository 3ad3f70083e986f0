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
  NO_RESTART_DELAY)
