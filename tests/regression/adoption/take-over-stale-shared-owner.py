#!/usr/bin/env python3
"""A shared address fails over between a hand-back and the next take-over of a client's host.

With --control, overlayd is restarted before the second take-over, and so remembers no owner.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:01"


def announce_address(guest):
    guest.send_frame(BROADCAST_MAC, 0, source_mac=SHARED_MAC)
    time.sleep(0.3)


def check_take_over(fleet, is_control):
    client, old_master, new_master = fleet.create_guests(1, 2, 3)
    shared_keys = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100),
        format_vm("client", client),
        format_vm("old-master", old_master, shared_keys),
        format_vm("new-master", new_master, shared_keys),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for master in (old_master, new_master):
        wait_for_delivery(master, client)
    announce_address(old_master)
    client.host.run_adopt("hand-back")
    wait_for_delivery(new_master, client)
    announce_address(new_master)
    if count_delivered(client, new_master, destination_mac=SHARED_MAC) != 20:
        raise SetupError("the kernel does not deliver the shared address's frames to new_master")
    if is_control:
        client.host.stop_daemon()
        client.host.start_daemon()
    client.host.run_adopt("take-over")
    time.sleep(1)
    old_master.read_frames()
    delivered_count = count_delivered(client, new_master, destination_mac=SHARED_MAC)
    return delivered_count != 20, (
        f"1 s after take-over, the master got {delivered_count} of 20 frames for {SHARED_MAC}, "
        f"and the previous master {len(old_master.read_sequence_numbers())}"
    )


run_scenario(check_take_over, AdoptionFleet)
