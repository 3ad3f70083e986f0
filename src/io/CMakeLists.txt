overlay_add_proto(overlay_io_state FILES state.proto)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "\\.bpf\\.cc$")
# v3 spills 32-bit registers, which the verifier of Linux 6.1 can refuse without CAP_PERFMON.
overlay_embed_bpf(udp/share_filter CPU v2)
overlay_embed_bpf(xdp/program)
add_library(overlay_io STATIC ${sources})
target_link_libraries(overlay_io PUBLIC
  overlay_io_state overlay_common overlay_datapath absl::flat_hash_map PkgConfig::bpf PkgConfig::netlink
  absl::strings nlohmann_json::nlohmann_json)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Without it, a prefetch for writing compiles to a prefetch for reading.
  target_compile_options(overlay_io PRIVATE -mprfchw)
endif()
