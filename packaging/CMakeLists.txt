# Installs every executable that src/ and lab/ define. It is deferred until they all exist.
function(overlay_install_programs)
  get_directory_property(directories SUBDIRECTORIES)
  list(FILTER directories INCLUDE REGEX "/(src|lab)/[^/]+$")
  foreach(directory IN LISTS directories)
    get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_target_property(type ${target} TYPE)
      if(NOT type STREQUAL "EXECUTABLE")
        continue()
      endif()
      install(TARGETS ${target})
      if(directory MATCHES "/src/[^/]+$")
        set(completion_file ${PROJECT_BINARY_DIR}/packaging/${target})
        install(CODE "execute_process(COMMAND \"$<TARGET_FILE:${target}>\" --completion
          OUTPUT_FILE \"${completion_file}\" COMMAND_ERROR_IS_FATAL ANY)")
        install(FILES ${completion_file}
          DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
      endif()
    endforeach()
  endforeach()
endfunction()
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL overlay_install_programs)

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME overlay.conf)
install(DIRECTORY examples ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC OPTIONAL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Overlay project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Overlay network with a live VXLAN-to-Geneve cutover")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "The host daemon, the controller, the operator tools and the test lab.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
# prerm deletes overlayd's persistent tables with nft.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS nftables)
# Only overlay-lab and controllers need these, and installing etcd-server starts a service.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "e2fsprogs, etcd-client, etcd-server, ethtool, iproute2, iputils-ping, libfaketime, python3, strace")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
