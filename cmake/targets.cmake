# overlay_add_proto(NAME [GRPC] FILES a.proto ... [LIBRARIES ...])
# Files are imported and included by their path below src/, or below the project root elsewhere.
function(overlay_add_proto name)
  cmake_parse_arguments(ARG "GRPC" "" "FILES;LIBRARIES" ${ARGN})
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(file IN LISTS ARG_FILES)
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR}/${file})
    string(REGEX REPLACE "^src/" "" path ${path})
    string(REGEX REPLACE "\\.proto$" "" stem ${output_directory}/${path})
    set(outputs ${stem}.pb.cc ${stem}.pb.h)
    set(options --cpp_out=${output_directory})
    if(ARG_GRPC)
      list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
      list(APPEND options --grpc_out=${output_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    endif()
    add_custom_command(OUTPUT ${outputs} DEPENDS ${file} VERBATIM
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR} ${options} ${path})
    list(APPEND sources ${outputs})
  endforeach()
  add_library(${name} STATIC ${sources})
  target_compile_options(${name} PRIVATE -w)
  target_link_libraries(${name} PUBLIC protobuf::libprotobuf ${ARG_LIBRARIES})
  if(ARG_GRPC)
    target_link_libraries(${name} PUBLIC PkgConfig::grpc)
  endif()
endfunction()

# overlay_add_test(NAME [SHARDS N] SOURCES a.cc ... LIBRARIES ...): one GoogleTest program, labelled
# "unit". With SHARDS, N tests run a part of it each.
function(overlay_add_test name)
  cmake_parse_arguments(ARG "" "SHARDS" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  if(NOT ARG_SHARDS)
    set(ARG_SHARDS 1)
  endif()
  foreach(number RANGE 1 ${ARG_SHARDS})
    math(EXPR index "${number} - 1")
    set(test_name ${name})
    if(ARG_SHARDS GREATER 1)
      string(APPEND test_name _${number})
    endif()
    add_test(NAME ${test_name} COMMAND ${name})
    set_tests_properties(${test_name} PROPERTIES LABELS unit TIMEOUT 600
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# overlay_embed_bpf(NAME ... [CPU v3]): compiles each NAME.bpf.cc, and gives NAME.cc its BPF_OBJECT_PATH.
# The BPF target has no headers of its own. A program takes only inline code from the host's.
function(overlay_embed_bpf)
  cmake_parse_arguments(ARG "" CPU "" ${ARGN})
  if(NOT ARG_CPU)
    set(ARG_CPU v3)
  endif()
  find_program(BPF_COMPILER clang REQUIRED)
  set(host_includes ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
  list(FILTER host_includes EXCLUDE REGEX "/lib/(gcc|llvm[^/]*|clang)/")
  list(TRANSFORM host_includes PREPEND -idirafter)
  foreach(name IN LISTS ARG_UNPARSED_ARGUMENTS)
    cmake_path(GET name FILENAME file_name)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/${file_name}.bpf.o)
    # Linux 6.18 rejects type information with template arguments in a name, and without that
    # information verifies a global function again at each call.
    add_custom_command(OUTPUT ${object} DEPENDS ${name}.bpf.cc DEPFILE ${object}.d
      VERBATIM COMMAND ${BPF_COMPILER} -std=c++20 -target bpf -mcpu=${ARG_CPU} -O2 -g -Wall -Werror
        -gsimple-template-names
        -fno-exceptions -D_GNU_SOURCE -D__${CMAKE_SYSTEM_PROCESSOR}__ -I${PROJECT_SOURCE_DIR}/src
        -nostdlibinc ${host_includes} -MD -MF ${object}.d
        -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.cc -o ${object})
    set_source_files_properties(${name}.cc PROPERTIES OBJECT_DEPENDS ${object}
      COMPILE_DEFINITIONS BPF_OBJECT_PATH="${object}")
  endforeach()
endfunction()

# The names in wire::kFormatHistory, and the two that this build speaks.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/wire/format.h)
file(STRINGS src/wire/format.h OVERLAY_FORMATS REGEX "^    {\"[a-z0-9]+\", [0-9]+,")
list(TRANSFORM OVERLAY_FORMATS REPLACE "^    {\"([a-z0-9]+)\".*" "\\1")
list(GET OVERLAY_FORMATS -2 OVERLAY_OLD_FORMAT)
list(GET OVERLAY_FORMATS -1 OVERLAY_NEW_FORMAT)
