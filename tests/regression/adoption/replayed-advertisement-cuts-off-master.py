#!/usr/bin/env python3
"""A VRRP backup that takes over directly after its migration must get the shared address's frames.

The backup migrates from h1 to h2, which has a client. The master on h3 advertises once during the
downtime, and then falls silent. The backup resumes and announces the shared address. With
--control, the master's last advertisement precedes the downtime.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:07"


def check_failover(fleet, is_control):
    backup, client, master = fleet.create_guests(1, 2, 3)
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("client", client), format_vm("master", master, shared),
        format_vm("backup", backup, shared),
    )
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (backup, client):
        wait_for_delivery(master, guest)
    fleet.run_overlayctl("vm", "move", "backup", "h2", "--wait")
    arrived = TapGuest(client.host, 100, backup.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    master.send_frame(BROADCAST_MAC, 1, source_mac=SHARED_MAC)
    time.sleep(0.2)
    if count_delivered(client, master, destination_mac=SHARED_MAC) != 20:
        raise SetupError(f"the client does not reach {SHARED_MAC} on the master")
    if is_control:
        backup.read_frames()
    arrived.send_frame(BROADCAST_MAC, 0)
    arrived.send_frame(BROADCAST_MAC, 2, source_mac=SHARED_MAC)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(3)
    master.read_frames()
    count = count_delivered(client, arrived, destination_mac=SHARED_MAC)
    entries = client.host.run_shell(f"bridge fdb show br br100 | grep {SHARED_MAC} || true")
    return count != 20, (
        f"3 s after the move, the new master got {count} of 20 frames and the former one "
        f"{len(master.read_sequence_numbers())}; h2's bridge has {entries.strip()!r}")


run_scenario(check_failover, AdoptionFleet)
