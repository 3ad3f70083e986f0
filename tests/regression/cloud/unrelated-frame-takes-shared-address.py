#!/usr/bin/env python3
"""A guest that has once sent from another guest's chosen address takes that VM again with a frame
from its own address.

With --control, it sends no second frame.
"""

import time

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, wait_for_vm
from harness import BROADCAST_MAC, Layout, TapGuest, poll_until, run_scenario


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    owner, other = TapGuest(h1), TapGuest(h2)

    def is_vm_taken():
        return find_vm(fleet, owner.mac)["host"] == "h2"

    owner.announce_address()
    wait_for_vm(owner)
    other.send_frame(BROADCAST_MAC, 1, source_mac=owner.mac)
    poll_until(is_vm_taken, 5)
    # The agents must have their new tables before the next frame.
    time.sleep(2)
    owner.announce_address()
    wait_for_vm(owner)
    time.sleep(2)
    if not is_control:
        other.announce_address()
    if poll_until(is_vm_taken, 5):
        return True, f"a frame from {other.mac} has taken the VM of {owner.mac}"
    return False, "the last sender of the address keeps its VM"


run_scenario(run_test, CloudFleet)
