foreach(name IN ITEMS linux_tcp wire_format qemu)
  add_test(NAME interop_${name}_test COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
    ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(interop_${name}_test PROPERTIES LABELS system TIMEOUT 600 PROCESSORS 2
    ENVIRONMENT OVERLAY_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
