#!/usr/bin/env python3
"""IS7: a shared address must follow a failover to a VM whose move to this host is armed.

The first master has migrated to h2, where no other guest runs. The second runs on h1, and takes the
address over while its move to h2 is armed. The rules deny its advertisements to the first. With
--control, that move is not armed.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario

SHARED_MAC = "00:00:5e:00:01:01"


def check_failover(fleet, is_control):
    second, first, client = fleet.create_guests(1, 3, 2)
    keys = f'extra_macs = ["{SHARED_MAC}"]'
    host = client.host
    rules = 'rules = [{ source_tag = 2, destination_tag = 1, action = "deny" }]'
    fleet.apply_entries(
        format_network(100, rules), format_vm("second", second, f"tags = [2]\n{keys}"),
        format_vm("first", first, f"tags = [1]\n{keys}"), format_vm("client", client, "tags = [1]"))
    fleet.adopt_hosts(*fleet.hosts)
    client.stop_guest()
    fleet.run_overlayctl("vm", "move", "first", "h2", "--wait")
    arrived = TapGuest(host, 100, first.mac, "vnet8")
    arrived.wait_for_arrival_port()
    first.stop_guest()
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(8)
    arrived.send_frame(BROADCAST_MAC, 0, SHARED_MAC)
    if not is_control:
        fleet.run_overlayctl("vm", "move", "second", "h2", "--wait")
    time.sleep(1)
    for _ in range(3):
        second.send_frame(BROADCAST_MAC, 0, SHARED_MAC)
        time.sleep(0.5)
    count = count_delivered(arrived, second, destination_mac=SHARED_MAC)
    return count != 20, f"{count} of 20 frames for the shared address reached its new master"


run_scenario(check_failover, AdoptionFleet)
