#!/usr/bin/env python3
"""A declared VM with a denied tag restarts on another host, behind a port that has its address with
the first byte fe. It sends first from another address, and gets the default tags.

With --control, it sends from its own address.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, require, wait_for_vm
from harness import TapGuest, count_delivered, poll_until, run_scenario


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2)
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1")
    peer = TapGuest(h1)
    peer.announce_address()
    wait_for_vm(peer)
    guest = TapGuest(h1)
    fleet.run_overlayctl("vm", "add", "db", "--network=shop", "--host=h1", "--port=adopted",
                         f"--mac={guest.mac}", f"--interface={guest.port}", "--tags=66", "--wait")
    require(count_delivered(guest, peer) == 0, "the rules deny tag 66")
    guest.delete_guest()
    restarted = TapGuest(h2, mac=guest.mac)
    source_mac = guest.mac if is_control else "02:00:00:00:00:77"
    if poll_until(lambda: count_delivered(restarted, peer, 1, source_mac=source_mac), 5):
        return True, f"the restarted VM reaches its peer from {source_mac}"
    return False, "the restarted VM does not reach its peer"


run_scenario(run_test, CloudFleet)
