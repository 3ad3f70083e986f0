#!/usr/bin/env python3
"""A TAP guest changes its address, and the operator declares its VM again with the new one. The old
address returns as a reported VM, and the guest stays cut off.

With --control, the VM is declared again with the unchanged address.
"""

import signal

from cloud_setup import CloudFleet, create_reporting_hosts, list_vms, wait_for_vm
from harness import Layout, TapGuest, count_delivered, poll_until, run_scenario, wait_for_delivery


def declare_vm(fleet, guest):
    fleet.run_overlayctl("vm", "add", "db", "--network=shop", "--host=h2", "--port=adopted",
                         f"--mac={guest.mac}", f"--interface={guest.port}")


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100")
    peer = TapGuest(h1)
    peer.announce_address()
    wait_for_vm(peer)
    guest = TapGuest(h2)
    guest.announce_address()
    wait_for_vm(guest)
    declare_vm(fleet, guest)
    wait_for_delivery(guest, peer)
    if not is_control:
        guest.mac = "02:00:00:00:00:99"
    guest.announce_address()
    # A report between the two commands would make the second one fail.
    h2.agent.send_signal(signal.SIGSTOP)
    fleet.run_overlayctl("vm", "remove", "db")
    declare_vm(fleet, guest)
    h2.agent.send_signal(signal.SIGCONT)
    poll_until(lambda: len(list_vms(fleet)) == 3, 3)
    if poll_until(lambda: count_delivered(guest, peer, 1), 10):
        return False, "the guest reaches its peer"
    return True, f"the guest has had no network for 10 s: {list_vms(fleet)}"


run_scenario(run_test, CloudFleet)
