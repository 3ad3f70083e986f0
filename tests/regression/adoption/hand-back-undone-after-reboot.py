#!/usr/bin/env python3
"""`hand-back` runs on a rebooted adopted host before overlayd has started there.

overlayd is then started and stopped once. With --control, it has run and stopped between the reboot
and `hand-back`.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery


def check_hand_back(fleet, is_control):
    first, second = fleet.create_hosts(2, uses_default_paths=True)
    for host in fleet.hosts:
        host.create_bridge(100)
    local = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    remote = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(format_network(100), format_vm("local", local), format_vm("remote", remote))
    fleet.adopt_hosts(first, second)
    wait_for_delivery(remote, local)

    local.stop_guest()
    first.reboot_kernel()
    first.create_bridge(100)
    local = TapGuest(first, 100, local.mac, "vnet0")
    if is_control:
        first.start_daemon()
        first.stop_daemon()
    result = first.run_adopt("hand-back", check=False, timeout_s=70)
    print(f"hand-back exited {result.returncode}: {result.stdout.strip()}")
    if result.returncode != 0:
        return False, f"hand-back reported its failure: {' '.join(result.stderr.split())}"
    time.sleep(2)
    outbound_count = count_delivered(local, remote)
    first.run_adopt("sync")
    wait_for_delivery(local, remote)
    wait_for_delivery(remote, local)

    first.start_daemon()
    time.sleep(1)
    first.stop_daemon()
    owner = first.get_owner()
    counts = count_delivered(remote, local), count_delivered(local, remote)
    return (outbound_count, owner, counts) != (20, "kernel", (20, 20)), (
        f"after a successful hand-back, {outbound_count} of 20 outbound frames were delivered; "
        f"after a start and stop of overlayd the owner is {owner}, and {counts[0]} of 20 inbound "
        f"and {counts[1]} of 20 outbound frames are delivered")


run_scenario(check_hand_back, AdoptionFleet)
