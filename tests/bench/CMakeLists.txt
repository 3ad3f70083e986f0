overlay_add_test(bench_generator_test SOURCES generator_test.cc LIBRARIES overlay_bench)

add_test(NAME bench_compare_test
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(bench_compare_test PROPERTIES LABELS system RUN_SERIAL TRUE TIMEOUT 600
  ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
