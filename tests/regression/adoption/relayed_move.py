"""A finished move from h1 to h2, after which h1 relays for h3, which is unmanaged."""

import time

from adoption_setup import TapGuest
from harness import count_delivered, wait_for_delivery

FRAME_COUNT = 20


def check_relay(fleet, replace_daemon):
    """Calls `replace_daemon(host)` for h1 and h2, and returns (has_bug, finding)."""
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    wait_for_delivery(arrived, client)
    mover.stop_guest()
    time.sleep(10)
    wait_for_delivery(client, arrived)
    for host in fleet.hosts[:2]:
        replace_daemon(host)
    time.sleep(2)
    count = count_delivered(client, arrived, FRAME_COUNT)
    client.host.run_adopt("sync")
    wait_for_delivery(client, arrived)
    return count != FRAME_COUNT, f"{count} of {FRAME_COUNT} frames arrived before `sync`"
