#!/usr/bin/env python3
"""Another guest's report erases the `interface` of a stopped, declared VM, which then cannot start.

The hypervisor tells the agent nothing, and takes the first free TAP name. While the declared VM is
stopped, another guest runs on tap0 and stops. The declared VM then starts on tap0 again, as its
entry said. With --control, the other guest uses tap1.
"""

from cloud_setup import (CloudFleet, create_reporting_hosts, find_vm, get_host_status, require,
                         wait_for_vm)
from harness import Layout, TapGuest, count_delivered, poll_until, run_scenario, wait_until

MAC = "52:54:00:99:00:01"
TIMEOUT_S = 30


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100",
                         "--default=deny", "--rule=allow:7:1", "--default-tags=1")
    fleet.run_overlayctl("vm", "add", "web", "--network=shop", "--host=h1", f"--mac={MAC}",
                         "--port=adopted", "--interface=tap0", "--tags=7", "--wait")
    peer = TapGuest(h2)
    peer.announce_address()
    wait_for_vm(peer)
    web = TapGuest(h1, mac=MAC, port="tap0")
    require(poll_until(lambda: count_delivered(web, peer, 1), 10), "the declared VM has a network")
    web.delete_guest()

    other = TapGuest(h1, port="tap1" if is_control else "tap0")
    other.announce_address()
    wait_for_vm(other)
    other.delete_guest()
    wait_until(lambda: not find_vm(fleet, other.mac), "the other VM is removed")
    web = TapGuest(h1, mac=MAC, port="tap0")
    if poll_until(lambda: count_delivered(web, peer, 1), TIMEOUT_S):
        return False, "the declared VM reaches its peer again"
    return True, (f"the declared VM has no network after {TIMEOUT_S} s, and its entry has the "
                  f"interface {find_vm(fleet, MAC).get('interface')!r}; h1's error: "
                  f"{get_host_status(h1)['error']}")


run_scenario(run_test, CloudFleet)
