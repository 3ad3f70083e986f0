include(../harness/fleet_tests.cmake)
add_fleet_tests(platforms test_settings.py)
add_fleet_tests(platforms test_layouts.py test_neutron_with_multicast test_neutron_with_l2population
  test_opennebula test_incus test_proxmox test_proxmox_with_instant_migration test_evpn)

# These download their kernel, so they stay in this machine's network namespace.
set(pytest_command env PYTHONPATH=${PROJECT_SOURCE_DIR}/tests
  /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)
add_lab_tests(platforms test_debian_kernel.py test_incus_on_debian test_other_vlans_on_debian
  test_refusals_on_debian test_single_device_with_frr_on_debian
  test_single_device_isolation_on_debian test_single_device_move_on_debian
  test_single_device_filters_on_debian test_single_device_refusals_on_debian)
