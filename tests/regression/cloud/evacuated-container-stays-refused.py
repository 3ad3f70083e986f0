#!/usr/bin/env python3
"""A container that the cloud restarts elsewhere after its host has failed never gets its network
back.

Incus gives the host-side veth a new random name at each start. With --default-tags, the port keeps
its name, as that of a rescheduled Neutron router does, and the network has default tags. With
--control, the first host does not fail, and stops the container instead.
"""

import sys

from cloud_setup import (CloudFleet, create_reporting_hosts, cut_host_power, get_host_status,
                         require, wait_for_vm)
from harness import Layout, LinuxGuest, poll_until, run_scenario

# The controller needs 7 s to find the host absent, and then waits 15 s.
TIMEOUT_S = 60


def run_test(fleet, is_control):
    has_tags = "--default-tags" in sys.argv
    h1, h2, h3 = create_reporting_hosts(fleet, 3, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    if has_tags:
        fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default-tags=1")
    container, peer = LinuxGuest(h1, port="veth1f3a9c02"), LinuxGuest(h3)
    wait_for_vm(container)
    require(poll_until(lambda: peer.can_ping(container.ipv4), 10), "the container answers")

    if not is_control:
        cut_host_power(h1)
    container.delete_guest()
    restarted = LinuxGuest(h2, mac=container.mac,
                           port=container.port if has_tags else "veth8b20d6e4")
    if poll_until(lambda: restarted.can_ping(peer.ipv4), TIMEOUT_S):
        return False, "the restarted container reaches its peer"
    return True, (f"the restarted container has no network {TIMEOUT_S} s after its old host "
                  f"failed; h2's error: {get_host_status(h2)['error']}")


run_scenario(run_test, CloudFleet)
