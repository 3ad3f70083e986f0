include(../harness/fleet_tests.cmake)
add_fleet_tests(discovery test_ports.py)
add_fleet_tests(discovery test_authority.py test_vm_of_a_lost_host_starts_elsewhere)
add_fleet_tests(discovery test_moves.py
  test_domain_keeps_its_tags_or_gets_those_of_the_destination
  test_guest_without_libvirt_is_followed_once_its_old_port_is_gone)
add_fleet_tests(discovery test_without_libvirt.py
  test_proxmox_guest_is_reachable_before_its_old_port_is_gone)
add_fleet_tests(discovery test_declared_inventory.py)
add_fleet_tests(discovery test_rollout.py)
add_fleet_tests(discovery test_libvirt.py test_libvirt_migrates_a_domain_without_the_hook)

# It downloads a kernel, and the harness's namespace has no network.
add_test(NAME discovery_guest_image COMMAND flock ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
  ${PROJECT_SOURCE_DIR}/tests/interop/guest/build-image ${PROJECT_BINARY_DIR}/guest)
set_tests_properties(discovery_guest_image PROPERTIES LABELS system FIXTURES_SETUP guest_image)
set_tests_properties(discovery_libvirt_creates_and_migrates_a_domain
  discovery_libvirt_migrates_a_domain_without_the_hook PROPERTIES FIXTURES_REQUIRED guest_image)
