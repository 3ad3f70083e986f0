overlay_add_test(adopt_test
  SOURCES arrival_order_test.cc device_groups_test.cc identity_test.cc
    fragment_risks_test.cc owner_change_test.cc tunnel_mtu_test.cc
    path_selection_test.cc unmanaged_host_test.cc
  LIBRARIES overlay_adopt overlay_wire)

include(../interop/lab_tests.cmake)
add_lab_tests(adopt test_commands.py)
add_lab_tests(adopt test_bridges.py)
add_lab_tests(adopt test_libvirt.py)
add_lab_tests(adopt test_migration.py test_migration_delivers_the_frames_of_shared_addresses)

include(../harness/fleet_tests.cmake)
add_fleet_tests(adopt test_path_survey.py)
add_fleet_tests(adopt test_sampled_rollback.py test_untested_pair_without_vxlan_is_not_cut_off)
add_fleet_tests(adopt test_neighbor_requests.py)
add_fleet_tests(adopt test_many_networks.py)
