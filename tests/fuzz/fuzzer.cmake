include_guard(GLOBAL)

set(OVERLAY_FUZZ_SECONDS 10 CACHE STRING "Duration of each fuzzer's ctest run")
add_custom_target(fuzzers)

# overlay_add_fuzzer(NAME SOURCES a.cc ... LIBRARIES ...): the sources define LLVMFuzzerTestOneInput.
#
# When OVERLAY_SANITIZE includes fuzzer-no-link (clang only), this builds a libFuzzer program and
# registers a bounded run labelled "fuzz". tests/fuzz/run configures such a build. Other builds only
# compile the sources.
function(overlay_add_fuzzer name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  if(OVERLAY_SANITIZE MATCHES "fuzzer-no-link")
    add_executable(${name} ${ARG_SOURCES})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
    set(corpus_directory ${PROJECT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${corpus_directory})
    add_test(NAME ${name} COMMAND ${name} -max_total_time=${OVERLAY_FUZZ_SECONDS} -timeout=60 -len_control=0
      -print_final_stats=1 -artifact_prefix=${corpus_directory}- ${corpus_directory})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    add_library(${name} OBJECT ${ARG_SOURCES})
  endif()
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES})
  add_dependencies(fuzzers ${name})
endfunction()
