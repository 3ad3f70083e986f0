include(../harness/fleet_tests.cmake)
add_fleet_tests(platforms test_settings.py)
add_fleet_tests(platforms test_layouts.py test_neutron_with_multicast test_cloudstack test_opennebula
  test_incus test_proxmox test_evpn)
