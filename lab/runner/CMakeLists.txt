# overlay-lab is a Python package with a launcher. The build tree mirrors the installed layout:
# bin/overlay-lab and lib/overlay/overlay_lab/.
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} overlay_lab/*.py)
foreach(module IN LISTS modules)
  configure_file(${module} ${PROJECT_BINARY_DIR}/lib/overlay/${module} COPYONLY)
endforeach()
configure_file(overlay-lab.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/overlay-lab @ONLY
  FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/overlay-lab TYPE BIN)
set(completion_file ${CMAKE_CURRENT_BINARY_DIR}/overlay-lab)
install(CODE "execute_process(COMMAND \"${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/overlay-lab\" --completion
  OUTPUT_FILE \"${completion_file}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${completion_file} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY overlay_lab DESTINATION lib/overlay FILES_MATCHING PATTERN "*.py"
  PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/overlay)
