#!/usr/bin/env python3
"""A shared address fails over from an adopted guest to a VM on another host.

The rules let a client beside the old master send to both servers, and deny everything else. With
--control, they also let the servers send to each other.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:01"


def check_failover(fleet, is_control):
    client, old_master, new_master, remote_client = fleet.create_guests(1, 1, 2, 3)
    server_keys = f'tags = [2]\nextra_macs = ["{SHARED_MAC}"]'
    source_key = "" if is_control else "source_tag = 1, "
    fleet.apply_entries(
        format_network(
            100,
            f'default = "deny"\nrules = [{{ {source_key}destination_tag = 2, action = "allow" }}]',
        ),
        format_vm("client", client, "tags = [1]"),
        format_vm("remote-client", remote_client, "tags = [1]"),
        format_vm("old-master", old_master, server_keys),
        format_vm("new-master", new_master, server_keys),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (client, remote_client):
        wait_for_delivery(guest, new_master)
    for master in (old_master, new_master):
        for _ in range(3):
            master.send_frame(BROADCAST_MAC, 0, source_mac=SHARED_MAC)
            time.sleep(0.5)
        if count_delivered(remote_client, master, destination_mac=SHARED_MAC) != 20:
            raise SetupError(f"remote_client does not reach {SHARED_MAC} on {master.mac}")
    old_master.read_frames()
    delivered_count = count_delivered(client, new_master, destination_mac=SHARED_MAC)
    return delivered_count != 20, (
        f"after 3 announcements, the new master got {delivered_count} of 20 frames from the client "
        f"beside the old master, which got {len(old_master.read_sequence_numbers())}"
    )


run_scenario(check_failover, AdoptionFleet)
