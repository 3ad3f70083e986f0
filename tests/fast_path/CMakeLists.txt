overlay_embed_bpf(packet_observer verifier_test)
overlay_add_test(verifier_test SOURCES verifier_test.cc LIBRARIES overlay_adopt)
set_tests_properties(verifier_test PROPERTIES LABELS system)

add_executable(packet_observer packet_observer.cc)
target_link_libraries(packet_observer PRIVATE overlay_bridge)
set_target_properties(packet_observer PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

include(../harness/fleet_tests.cmake)
add_fleet_tests(fast_path test_packet_fields.py)
add_fleet_tests(fast_path test_cutover.py test_open_lanes_lose_nothing_in_a_restart
  test_slow_handover_repeats_no_frame test_cutover_without_receive_packet_steering)
add_fleet_tests(fast_path test_address_resolution.py
  test_datagrams_that_waited_for_arp_arrive_in_the_order_of_their_port)
add_fleet_tests(fast_path test_path_selection.py test_ordinary_firewall_keeps_the_fast_path
  test_frames_follow_routes_and_neighbors)
add_fleet_tests(fast_path test_virtual_links.py
  test_forged_tunnel_header_after_gro_is_turned_on)

add_fleet_tests(fast_path test_upgrade.py test_handover_from_the_previous_release
  test_handover_to_the_previous_release)
add_fleet_tests(fast_path test_path_faults.py test_faults_beside_the_previous_release)
set(upgrade_tests fast_path_handover_from_the_previous_release
  fast_path_handover_to_the_previous_release fast_path_faults_beside_the_previous_release)
set_tests_properties(${upgrade_tests} PROPERTIES FIXTURES_REQUIRED previous_release)
set_property(TEST ${upgrade_tests} APPEND PROPERTY LABELS upgrade)
set_property(TEST ${upgrade_tests} APPEND PROPERTY
  ENVIRONMENT PREVIOUS_RELEASE=${PROJECT_BINARY_DIR}/previous-release/bin)

# These download their kernels, so they stay in this machine's network namespace.
set(pytest_command env PYTHONPATH=${PROJECT_SOURCE_DIR}/tests
  /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)
add_lab_tests(fast_path test_debian_kernels.py test_cutover_on_linux_6_1
  test_cutover_on_linux_6_12 test_devices_of_linux_6_1 test_devices_of_linux_6_12
  test_packet_fields_on_linux_6_1 test_packet_fields_on_linux_6_12
  test_rules_on_linux_6_1 test_verifier_of_linux_6_1 test_verifier_of_linux_6_12)
