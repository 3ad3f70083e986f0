#!/usr/bin/env python3
"""Guests start on a rebooted adopted host whose overlayd has no tables and no controller yet.

They must be blocked until it knows their rules. With --control, the controller answers.
"""

import signal

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery


def check_reboot(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    (host,) = fleet.hosts
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 9, action = "deny" }]'),
        format_vm("allowed", guests[0]),
        format_vm("denied", guests[1], "tags = [9]"),
    )
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    host.reboot_kernel()
    for path in host.state_directory.iterdir():
        if path.name != "adoption.json":
            path.unlink()
    if not is_control:
        fleet.controller.send_signal(signal.SIGSTOP)
    host.create_bridge(100)
    allowed, denied = (TapGuest(host, 100, guest.mac, guest.port) for guest in guests)
    wait_for_delivery(denied, allowed)
    host.start_daemon(waits=False)
    is_blocked = poll_until(lambda: count_delivered(denied, allowed, 3) == 0, 20)
    fleet.controller.send_signal(signal.SIGCONT)
    wait_for_delivery(allowed, denied)
    return not is_blocked, f"the denied guest was {'' if is_blocked else 'not '}blocked"


run_scenario(check_reboot, AdoptionFleet)
