#!/usr/bin/env python3
"""A silent guest's port keeps its placeholder after an operator has declared its VM, and so gets no
frame for that VM's address.

With --tags, the VM has a denied tag, and still gets broadcasts. With --control, the VM is declared
before its port appears.
"""

import sys

from cloud_setup import CloudFleet, create_reporting_hosts, list_vms, wait_for_vm
from harness import BROADCAST_MAC, Layout, TapGuest, count_delivered, poll_until, run_scenario

GUEST_MAC, GUEST_PORT = "52:54:00:00:01:00", "tap0"


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    has_tags = "--tags" in sys.argv
    rules = ["--default=deny", "--rule=allow:1:1", "--default-tags=1"] if has_tags else []
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", *rules)
    peer = TapGuest(h1)
    peer.announce_address()
    wait_for_vm(peer)
    if not is_control:
        guest = TapGuest(h2, mac=GUEST_MAC, port=GUEST_PORT)
        poll_until(lambda: len(list_vms(fleet)) == 2, 5)
    fleet.run_overlayctl("vm", "add", "db", "--network=shop", "--host=h2", "--port=adopted",
                         f"--mac={GUEST_MAC}", f"--interface={GUEST_PORT}", "--tags=66", "--wait")
    if is_control:
        guest = TapGuest(h2, mac=GUEST_MAC, port=GUEST_PORT)
    if has_tags:
        if poll_until(lambda: not count_delivered(peer, guest, 5, BROADCAST_MAC), 10):
            return False, "the declared VM gets no denied broadcast"
        return True, "the declared VM gets broadcasts that its tag denies"
    if poll_until(lambda: count_delivered(peer, guest, 1), 10):
        return False, "the declared VM gets its frames"
    return True, "the declared VM has got no frame for 10 s"


run_scenario(run_test, CloudFleet)
