#!/usr/bin/env python3
"""An ordinary adopted VM migrates to the host of its network's gateway, which does not move.

During the downtime, a machine behind the gateway sends one broadcast. Afterwards a client on a
third host sends to that machine. With --control, the broadcast precedes the downtime.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

FOREIGN_MAC = "0a:00:00:00:00:77"


def check_migration(fleet, is_control):
    gateway, mover, client = fleet.create_guests(1, 2, 3)
    fleet.apply_entries(
        format_network(100),
        format_vm("gateway", gateway, "is_gateway = true"),
        format_vm("mover", mover),
        format_vm("client", client),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, gateway)
    wait_for_delivery(gateway, mover)
    fleet.run_overlayctl("vm", "move", "mover", gateway.host.name, "--wait")
    arrived = TapGuest(gateway.host, 100, mover.mac, "vnet9")
    time.sleep(1.5)
    gateway.send_frame(BROADCAST_MAC, 1, source_mac=FOREIGN_MAC)
    if count_delivered(client, gateway, destination_mac=FOREIGN_MAC) != 20:
        raise SetupError(f"the client does not reach {FOREIGN_MAC} before the migration")
    if is_control:
        mover.read_frames()
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    mover.stop_guest()
    time.sleep(5)
    delivered_count = count_delivered(client, gateway, destination_mac=FOREIGN_MAC)
    entries = gateway.host.run_shell(f"bridge fdb show | grep {FOREIGN_MAC} || true").strip()
    return delivered_count != 20, (
        f"5 s after the move, the gateway got {delivered_count} of 20 frames for {FOREIGN_MAC}; "
        f"its bridge has '{entries}'"
    )


run_scenario(check_migration, AdoptionFleet)
