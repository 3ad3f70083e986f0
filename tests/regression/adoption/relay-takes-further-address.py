#!/usr/bin/env python3
"""FR1: a host that a VM has left must deliver frames for that address once it is local again.

The VM moves from h1 to h2 and is deleted. Its address then becomes a further address of another
VM on h1. The unmanaged h3 runs `sync` and sends to that address. With --control, the VM does not
move before its deletion.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20


def apply_vms(fleet, *entries):
    fleet.inventory_path.write_text(
        "".join(f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n'
                f'managed = {str(host.name != "h3").lower()}\n' for host in fleet.hosts)
        + format_network(100) + "".join(entries))
    fleet.run_overlayctl("apply", fleet.inventory_path)
    time.sleep(1)
    fleet.hosts[2].run_adopt("sync")


def check_address_reuse(fleet, is_control):
    mover, client, neighbor = fleet.create_guests(1, 3, 1)
    fleet.apply_guests(mover, client, neighbor)
    fleet.adopt_hosts(*fleet.hosts[:2])
    wait_for_delivery(client, mover)
    if not is_control:
        fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
        arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
        arrived.wait_for_arrival_port()
        mover.stop_guest()
        wait_for_delivery(arrived, client)
        client.host.run_adopt("sync")
        fleet.run_overlayctl("wait", "--moves")
        mover = arrived
    mover.stop_guest()
    client_entry = format_vm(client.port, client)
    apply_vms(fleet, client_entry, format_vm(neighbor.port, neighbor))
    apply_vms(fleet, client_entry,
              format_vm(neighbor.port, neighbor, f'extra_macs = ["{mover.mac}"]'))
    wait_for_delivery(neighbor, client)
    count_delivered(neighbor, client, source_mac=mover.mac)
    lost_count = FRAME_COUNT - count_delivered(client, neighbor, FRAME_COUNT, mover.mac)
    relayed_count = fleet.hosts[0].get_status()["counters"].get("relayed", 0)
    return lost_count != 0, (f"{lost_count} of {FRAME_COUNT} frames were lost, "
                             f"and h1 has relayed {relayed_count}")


run_scenario(check_address_reuse, AdoptionFleet)
