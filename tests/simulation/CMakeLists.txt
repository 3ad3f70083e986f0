add_subdirectory(${PROJECT_SOURCE_DIR}/model ${PROJECT_BINARY_DIR}/model)

# The product's sources again, with safeguards that can be disabled.
file(GLOB product_sources CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/src/protocol/*.cc ${PROJECT_SOURCE_DIR}/src/datapath/*.cc)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(overlay-simulation ${sources} ${product_sources})
target_compile_definitions(overlay-simulation PRIVATE OVERLAY_SIMULATION)
target_compile_options(overlay-simulation PRIVATE -D_GLIBCXX_ASSERTIONS)
target_link_libraries(overlay-simulation PRIVATE
  overlay_engine_state overlay_host_state overlay_wire overlay_vxlan overlay_geneve
  absl::flat_hash_map CLI11::CLI11 fmt::fmt Threads::Threads)
set_target_properties(overlay-simulation PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
