#!/usr/bin/env python3
"""move-repeats-first-flooded-unicast.py on a host with an agent, which prevents the flood.

The VM moves from h1 to h2. The entry for it on the `nolearning` h3 is deleted before the arrival.
With --control, it stays.
"""

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario, wait_for_delivery
from agents import list_destinations, start_agent


def check_unicast(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client, *neighbors)
    fleet.adopt_hosts(*fleet.hosts[:2])
    start_agent(fleet, client.host)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    if not is_control:
        client.host.run_command("bridge", "fdb", "del", mover.mac, "dev", "vxlan100", "self")
    is_restored = poll_until(lambda: list_destinations(client.host, mover.mac), 5)
    mover.stop_guest()
    arrived.send_frame(BROADCAST_MAC, 0)
    wait_for_delivery(arrived, client)
    count = count_delivered(client, arrived, 1)
    return not is_restored or count != 1, (
        f"the entry is present: {is_restored}; the frame arrived {count} times")


run_scenario(check_unicast, AdoptionFleet)
