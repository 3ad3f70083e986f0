overlay_add_test(adopt_test
  SOURCES owner_change_test.cc stock_host_test.cc
  LIBRARIES overlay_adopt overlay_wire)

add_test(NAME adopt_commands_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
  ${CMAKE_CURRENT_SOURCE_DIR}/test_commands.py)
set_tests_properties(adopt_commands_test PROPERTIES LABELS system TIMEOUT 600 PROCESSORS 2
  ENVIRONMENT "OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/interop")
