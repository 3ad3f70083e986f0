add_test(NAME promise_check_judge_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
  ${CMAKE_CURRENT_SOURCE_DIR}/test_judge.py ${CMAKE_CURRENT_SOURCE_DIR}/test_adoption_judge.py)
set_tests_properties(promise_check_judge_test PROPERTIES LABELS unit TIMEOUT 120)

add_test(NAME promise_check CONFIGURATIONS Extended
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --bin-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(promise_check PROPERTIES LABELS system RUN_SERIAL TRUE TIMEOUT 300)
