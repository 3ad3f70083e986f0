#!/usr/bin/env python3
"""A guest that has sent one frame from another guest's chosen address gets the tags that an
operator then declares for that guest on its host.

Both hosts name the port tap0. With --set-tags, the names differ, and the operator runs
`vm set-tags`. With --control, no frame is forged.
"""

import sys

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, wait_for_vm
from harness import BROADCAST_MAC, Layout, TapGuest, count_delivered, poll_until, run_scenario


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:7:1", "--default-tags=1")
    uses_set_tags = "--set-tags" in sys.argv
    peer, owner = TapGuest(h1), TapGuest(h1, port="tap0")
    for guest in (peer, owner):
        guest.announce_address()
        wait_for_vm(guest)
    forger = TapGuest(h2, port="tap1" if uses_set_tags else "tap0")
    if not is_control:
        forger.send_frame(BROADCAST_MAC, 1, source_mac=owner.mac)
        poll_until(lambda: find_vm(fleet, owner.mac)["host"] == "h2", 5)
    arguments = (["set-tags", find_vm(fleet, owner.mac)["name"], "7"] if uses_set_tags else
                 ["add", "db", "--network=shop", "--host=h1", "--port=adopted",
                  f"--mac={owner.mac}", "--interface=tap0", "--tags=7"])
    if fleet.run_overlayctl("vm", *arguments, "--wait", check=False).returncode == 3:
        return count_delivered(forger, peer, source_mac=owner.mac) != 0, "the edit is refused"
    if is_control or not count_delivered(forger, peer, source_mac=owner.mac):
        is_connected = poll_until(lambda: count_delivered(owner, peer, 1), 10)
        return not is_connected, f"the owner {'has' if is_connected else 'lacks'} its tag"
    return True, f"the forger on h2 has tag 7: {find_vm(fleet, owner.mac)}"


run_scenario(run_test, CloudFleet)
