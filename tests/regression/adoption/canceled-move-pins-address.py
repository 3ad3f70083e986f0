#!/usr/bin/env python3
"""After a canceled move, the destination's bridge must learn the VM's further address again.

The master on h1 alone lists the address. Its move to h2 is canceled. A backup on h2 then lists the
address too, and takes it over. With --control, there is no move.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:01"
EXTRA_MACS = f'extra_macs = ["{SHARED_MAC}"]'


def check_failover(fleet, is_control):
    master, backup, client = fleet.create_guests(1, 2, 2)
    fleet.apply_entries(
        format_network(100), format_vm("master", master, EXTRA_MACS), format_vm("backup", backup),
        format_vm("client", client),
    )
    fleet.adopt_hosts(*fleet.hosts)
    if not is_control:
        fleet.run_overlayctl("vm", "move", "master", "h2", "--wait")
        time.sleep(1)
        fleet.run_overlayctl("vm", "move", "master", "h1", "--force", "--wait")
        fleet.run_overlayctl("wait", "--moves")
    inventory = fleet.run_overlayctl("export").stdout
    fleet.inventory_path.write_text(
        inventory.replace('name = "backup"\n', f'name = "backup"\n{EXTRA_MACS}\n'))
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    wait_for_delivery(client, backup)
    for number in range(6):
        backup.send_frame(BROADCAST_MAC, number, source_mac=SHARED_MAC)
        time.sleep(0.5)
    count = count_delivered(client, backup, destination_mac=SHARED_MAC)
    entries = backup.host.run_shell(f"bridge fdb show br br100 | grep {SHARED_MAC} || true")
    return count != 20, f"the new owner got {count} of 20 frames; entries: {entries.splitlines()}"


run_scenario(check_failover, AdoptionFleet)
