#!/usr/bin/env python3
"""MV1, AD19: the unread frames of a guest behind a firewall bridge must follow it in a migration.

With --control, its TAP device is on the adopted bridge itself.
"""

import time

from adoption_fleet import (ARRIVAL_QUEUE_LENGTH, BROADCAST_MAC, TapGuest, poll_until, run_scenario,
                            wait_for_delivery)

GUEST_MAC = "52:54:00:00:00:07"
# Exceeds a TAP device's default txqueuelen.
FRAME_COUNT = 1500


def check_migration(fleet, is_control):
    def start_guest(host):
        if not is_control:
            host.run_shell(
                "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; "
                "ip link add br900 up type bridge mcast_snooping 0; "
                f"ip link add fwpr7 address fe{GUEST_MAC[2:]} master br100 up "
                "type veth peer name fwln7; ip link set fwln7 master br900 up")
        guest = TapGuest(host, 100 if is_control else 900, GUEST_MAC, "vnet7")
        guest.vni = 100
        return guest

    first_neighbor, second_neighbor, client = fleet.create_guests(1, 2, 3)
    mover = start_guest(first_neighbor.host)
    fleet.apply_guests(first_neighbor, second_neighbor, client, mover)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, mover)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = start_guest(second_neighbor.host)
    poll_until(lambda: f"qlen {ARRIVAL_QUEUE_LENGTH}" in arrived.host.run_shell(
        "ip link show dev vnet7"), 20)
    time.sleep(1)
    error = mover.host.get_status()["error"]
    for number in range(FRAME_COUNT):
        client.send_frame(GUEST_MAC, number)
        time.sleep(0.0005)
    arrived.send_frame(BROADCAST_MAC, FRAME_COUNT)
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    numbers = arrived.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames of the downtime arrived; h1's error: {error!r}")


run_scenario(check_migration)
