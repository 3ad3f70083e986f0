# The next generation needs a second compilation of the programs, so these tests are Extended.
set(next_generation_directory ${PROJECT_BINARY_DIR}/next-generation)
add_test(NAME build_next_generation CONFIGURATIONS Extended
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/build ${next_generation_directory})
set_tests_properties(build_next_generation PROPERTIES FIXTURES_SETUP next_generation TIMEOUT 3600)

add_test(NAME second_cutover_test CONFIGURATIONS Extended
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set(environment OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
  OVERLAY_NEXT_BIN_DIRECTORY=${next_generation_directory}/build/bin)
set_tests_properties(second_cutover_test PROPERTIES LABELS system PROCESSORS 2 TIMEOUT 600
  FIXTURES_REQUIRED next_generation ENVIRONMENT "${environment}")
