# The BPF target has no headers of its own. The program takes only inline code from the host's.
find_program(BPF_COMPILER clang REQUIRED)
set(host_includes ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
list(FILTER host_includes EXCLUDE REGEX "/lib/(gcc|llvm[^/]*|clang)/")
list(TRANSFORM host_includes PREPEND -idirafter)
foreach(name IN ITEMS owner_change socket_redirect steering)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  add_custom_command(OUTPUT ${object} DEPENDS ${name}.bpf.cc DEPFILE ${object}.d
    VERBATIM COMMAND ${BPF_COMPILER} -std=c++20 -target bpf -mcpu=v3 -O2 -g -Wall -Werror
      -fno-exceptions -D_GNU_SOURCE -D__${CMAKE_SYSTEM_PROCESSOR}__ -I${PROJECT_SOURCE_DIR}/src
      -nostdlibinc ${host_includes} -MD -MF ${object}.d
      -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.cc -o ${object})
  set_source_files_properties(${name}.cc PROPERTIES OBJECT_DEPENDS ${object}
    COMPILE_DEFINITIONS BPF_OBJECT_PATH="${object}")
endforeach()

add_library(overlay_bridge STATIC
  bpf_object.cc socket_redirect.cc
  adoption_record.cc bpf_map.cc device_identity.cc guest_directory.cc netlink.cc other_bridges.cc port_binder.cc
  port_identity.cc residency.cc steering.cc vxlan_network.cc tap_marks.cc tc_hook.cc tunnel_settings.cc
  clsact_qdisc.cc destinations.cc hold_device.cc owner_change.cc packet_hold.cc new_port_hold.cc port_queues.cc)
target_link_libraries(overlay_bridge PUBLIC
  overlay_io overlay_schema absl::strings nlohmann_json::nlohmann_json PkgConfig::xxhash)
