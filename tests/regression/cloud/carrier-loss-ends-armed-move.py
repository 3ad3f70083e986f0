#!/usr/bin/env python3
"""The source's port of an operator's armed move is down for 2 s, while the destination's port waits
for the guest. The VM arrives there, and the running guest is cut off.

With --control, the port stays up.
"""

import time

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, get_host_status, wait_for_vm
from harness import TapGuest, count_delivered, poll_until, run_scenario


def run_test(fleet, is_control):
    h1, h2, h3 = create_reporting_hosts(fleet, 3)
    fleet.adopt_hosts()
    source, peer = TapGuest(h1), TapGuest(h3)
    for guest in (source, peer):
        guest.announce_address()
        wait_for_vm(guest)
    name = find_vm(fleet, source.mac)["name"]
    fleet.run_overlayctl("vm", "set-tags", name, 1)
    fleet.run_overlayctl("vm", "move", name, "h2", "--wait")
    TapGuest(h2, mac=source.mac)
    if not is_control:
        h1.run_shell(f"ip link set {source.port} down")
        time.sleep(2)
        h1.run_shell(f"ip link set {source.port} up")
    if poll_until(lambda: count_delivered(source, peer, 1), 10):
        return False, "the guest reaches its peer"
    return True, f"the guest has had no network for 10 s: {get_host_status(h1)['error']}"


run_scenario(run_test, CloudFleet)
