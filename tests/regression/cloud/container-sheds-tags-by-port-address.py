#!/usr/bin/env python3
"""A container with an operator's denied tag gets the default tags by sending from an address that
differs from its host-side port's only in the first byte.

The port's address begins with fe, as 1 in 64 random ones does. With --control, it begins with fa.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, require
from harness import Layout, LinuxGuest, poll_until, run_scenario

ADDRESS_SUFFIX = "12:34:56:78:9a"


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1")
    peer, container = LinuxGuest(h1), LinuxGuest(h2)
    container.wait_for_ping(peer.ipv4)
    first_byte = "fa" if is_control else "fe"
    h2.run_shell(f"ip link set {container.port} address {first_byte}:{ADDRESS_SUFFIX}")
    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, container.mac)["name"], 66, "--wait")
    require(not container.can_ping(peer.ipv4), "the rules deny tag 66")
    container.run_shell(f"ip link set eth0 address 02:{ADDRESS_SUFFIX}")
    if poll_until(lambda: container.can_ping(peer.ipv4), 8):
        return True, "the container reaches its peer from its new address"
    return False, "the container does not reach its peer"


run_scenario(run_test, CloudFleet)
