#!/usr/bin/env python3
"""`apply --wait` passes the gateway role to a VM on another adopted host.

A machine behind the gateways has sent one broadcast before. With --control, it has not.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

FOREIGN_MAC = "0a:00:00:00:00:77"


def check_role_change(fleet, is_control):
    old_gateway, new_gateway, client, local_client = fleet.create_guests(1, 2, 3, 1)

    def format_entries(gateway):
        return [format_network(100)] + [
            format_vm(guest.port, guest, "is_gateway = true" if guest is gateway else "")
            for guest in (old_gateway, new_gateway, client, local_client)
        ]

    fleet.apply_entries(*format_entries(old_gateway))
    fleet.adopt_hosts(*fleet.hosts)
    for guest in (new_gateway, client, local_client):
        wait_for_delivery(old_gateway, guest)
    if not is_control:
        old_gateway.send_frame(BROADCAST_MAC, 0, source_mac=FOREIGN_MAC)
    if count_delivered(client, old_gateway, destination_mac=FOREIGN_MAC) != 20:
        raise SetupError(f"the client does not reach {FOREIGN_MAC} through the old gateway")
    host_entries = [
        f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n' for host in fleet.hosts
    ]
    fleet.inventory_path.write_text("".join(host_entries + format_entries(new_gateway)))
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    new_gateway.send_frame(BROADCAST_MAC, 0)
    time.sleep(3)
    old_gateway.read_frames()
    remote_count, local_count = (
        count_delivered(sender, new_gateway, destination_mac=FOREIGN_MAC)
        for sender in (client, local_client)
    )
    return (remote_count, local_count) != (20, 20), (
        f"3 s after the change, the new gateway got {remote_count} of 20 frames for {FOREIGN_MAC} "
        f"from a third host, and {local_count} of 20 from the old gateway's host; "
        f"the old gateway got {len(old_gateway.read_sequence_numbers())} frames"
    )


run_scenario(check_role_change, AdoptionFleet)
