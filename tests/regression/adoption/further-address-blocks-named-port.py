#!/usr/bin/env python3
"""AD14: in a network without tag rules, the VM's `interface` name must identify its port.

The guest sends only from its listed further address, as with a bond or a bridge inside it. It sends
one frame before its port is identified. With --control, it sends none.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario

FURTHER_MAC = "02:aa:00:00:00:01"


def check_delivery(fleet, is_control):
    neighbor, client = fleet.create_guests(1, 2)
    host = neighbor.host
    fleet.apply_guests(neighbor, client)
    fleet.adopt_hosts(*fleet.hosts)
    guest = TapGuest(host, 100, "52:54:00:00:00:07", "tap7", "06:00:00:00:00:07")
    time.sleep(1)
    if not is_control:
        guest.send_frame(BROADCAST_MAC, 0, FURTHER_MAC)
    fleet.inventory_path.write_text(
        fleet.run_overlayctl("export").stdout
        + format_vm("guest", guest, f'interface = "tap7"\nextra_macs = ["{FURTHER_MAC}"]'))
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    time.sleep(5)
    counts = (count_delivered(guest, client, source_mac=FURTHER_MAC),
              count_delivered(client, guest, destination_mac=FURTHER_MAC))
    return counts != (20, 20), (
        f"5 s later, {counts[0]} of 20 frames left the guest and {counts[1]} of 20 reached it; "
        f"error: {host.get_status().get('error')!r}")


run_scenario(check_delivery, AdoptionFleet)
