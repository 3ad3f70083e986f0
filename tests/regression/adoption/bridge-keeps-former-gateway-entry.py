#!/usr/bin/env python3
"""Frames for an unlisted address must reach the new gateway once `is_gateway` has passed to it.

Both gateways and one client are on the adopted host h1, and another client is on h2. The first
gateway has sent from the address. With --control, it has not.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery, wait_until

UNLISTED_MAC = "02:aa:aa:aa:aa:aa"
FRAME_COUNT = 20


def format_entries(guests, gateway):
    return [format_network(100),
            *(format_vm(guest.port, guest, "is_gateway = true" if guest is gateway else "")
              for guest in guests)]


def check_gateway_change(fleet, is_control):
    guests = fleet.create_guests(1, 1, 1, 2)
    first, second, local_client, remote_client = guests
    fleet.apply_entries(*format_entries(guests, first))
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(remote_client, first)
    if not is_control:
        wait_until(lambda: count_delivered(first, remote_client, 1, source_mac=UNLISTED_MAC),
                   "the first gateway sends from the address")
    hosts = "".join(f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n'
                    for host in fleet.hosts)
    fleet.inventory_path.write_text(hosts + "".join(format_entries(guests, second)))
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    time.sleep(6)
    remote_count = count_delivered(remote_client, second, FRAME_COUNT, UNLISTED_MAC)
    first.read_frames()
    local_count = count_delivered(local_client, second, FRAME_COUNT, UNLISTED_MAC)
    return min(remote_count, local_count) < FRAME_COUNT, (
        f"of {FRAME_COUNT} frames each, the new gateway got {remote_count} from the remote client "
        f"and {local_count} from the local one; the former gateway got "
        f"{len(first.read_sequence_numbers())} of the latter; "
        f"h1 has error {fleet.hosts[0].get_status()['error']!r}")


run_scenario(check_gateway_change, AdoptionFleet)
