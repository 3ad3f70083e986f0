# Seven consecutive seeds cover all platforms.
foreach(seed RANGE 1 14)
  add_test(NAME history_seed_${seed} CONFIGURATIONS Extended
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_history.py --seed=${seed})
  set_tests_properties(history_seed_${seed} PROPERTIES LABELS "system;history" TIMEOUT 900
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
