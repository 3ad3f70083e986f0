include(fuzzer.cmake)

overlay_add_fuzzer(codec_fuzzer SOURCES codec_fuzzer.cc LIBRARIES overlay_vxlan overlay_geneve)
overlay_add_fuzzer(inner_frame_fuzzer SOURCES inner_frame_fuzzer.cc LIBRARIES overlay_wire)
overlay_add_fuzzer(control_message_fuzzer SOURCES control_message_fuzzer.cc LIBRARIES overlay_wire)
overlay_add_fuzzer(engine_fuzzer SOURCES engine_fuzzer.cc LIBRARIES overlay_test_fleet)
overlay_add_fuzzer(engine_state_fuzzer SOURCES engine_state_fuzzer.cc LIBRARIES overlay_test_fleet)

# FuzzedDataProvider.h comes with clang, and other compilers need its path.
execute_process(COMMAND clang -print-resource-dir
  OUTPUT_VARIABLE clang_directory OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
target_compile_options(engine_fuzzer PRIVATE -idirafter ${clang_directory}/include)
