find_program(BPF_COMPILER clang REQUIRED)
set(steering_object ${CMAKE_CURRENT_BINARY_DIR}/steering.bpf.o)
add_custom_command(OUTPUT ${steering_object} DEPENDS steering.bpf.c steering_maps.h VERBATIM
  COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -I${PROJECT_SOURCE_DIR}/src
    -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
    -c ${CMAKE_CURRENT_SOURCE_DIR}/steering.bpf.c -o ${steering_object})
set_source_files_properties(steering.cc PROPERTIES OBJECT_DEPENDS ${steering_object}
  COMPILE_DEFINITIONS STEERING_OBJECT_PATH="${steering_object}")

add_library(overlay_adopt STATIC
  adoption.cc daemon_client.cc echo_prober.cc fdb_sync.cc gate.cc gro.cc host_view.cc import.cc
  ingress_hook.cc netlink.cc owner_change.cc preconditions.cc steering.cc stock_host.cc)
target_link_libraries(overlay_adopt PUBLIC
  overlay_admin overlay_common overlay_inventory nlohmann_json::nlohmann_json
  PkgConfig::bpf PkgConfig::netlink)

add_executable(overlay-adopt commands.cc main.cc)
target_link_libraries(overlay-adopt PRIVATE overlay_adopt overlay_operator_client)
