#!/usr/bin/env python3
"""A declared VM with a denied tag restarts on another host, where its port is refused. The port
keeps its placeholder, and gets broadcasts by the default tags.

With --control, the guest sends before its port gets a placeholder.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, get_host_status, list_vms, wait_for_vm
from harness import (BROADCAST_MAC, Layout, TapGuest, count_delivered, poll_until, run_scenario,
                     wait_until)


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1")
    peer = TapGuest(h1)
    peer.announce_address()
    wait_for_vm(peer)
    guest = TapGuest(h1)
    guest.announce_address()
    wait_for_vm(guest)
    fleet.run_overlayctl("vm", "add", "db", "--network=shop", "--host=h1", "--port=adopted",
                         f"--mac={guest.mac}", f"--interface={guest.port}", "--tags=66", "--wait")
    guest.delete_guest()
    restarted = TapGuest(h2, mac=guest.mac, port=guest.port)
    if not is_control:
        poll_until(lambda: len(list_vms(fleet)) == 3, 5)
    restarted.announce_address()
    wait_until(lambda: get_host_status(h2)["error"], "the port is refused")
    if poll_until(lambda: not count_delivered(peer, restarted, 5, BROADCAST_MAC), 10):
        return False, "the refused port gets no broadcast"
    return True, "the refused port has got denied broadcasts for 10 s"


run_scenario(run_test, CloudFleet)
