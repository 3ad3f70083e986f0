#!/usr/bin/env python3
"""A live move must not repeat the unicast of an unmanaged host that floods only after the arrival.

The VM moves from h1 to h2. The unmanaged h3 has `nolearning` and no entry for the VM. With
--control, it has also flooded a frame before the arrival. With --slow-path, it always has, and
its packets to h2 take 50 ms unless --control is given.
"""

import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery
from delay_line import DelayLine

HAS_SLOW_PATH = "--slow-path" in sys.argv
PATH_DELAY_S = 0.05


def check_unicast(fleet, is_control):
    mover, client, *neighbors = fleet.create_guests(1, 3, 1, 2)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client, *neighbors)
    if HAS_SLOW_PATH:
        DelayLine(client.host, fleet.hosts[1], lambda _: 0 if is_control else PATH_DELAY_S)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    client.host.run_adopt("sync")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    client.host.run_command("bridge", "fdb", "del", mover.mac, "dev", "vxlan100", "self")
    if is_control or HAS_SLOW_PATH:
        wait_for_delivery(client, mover)
    mover.stop_guest()
    arrived.send_frame(BROADCAST_MAC, 0)
    time.sleep(0.5)
    client.send_frame(mover.mac, 1)
    time.sleep(1)
    count = arrived.read_sequence_numbers().count(1)
    return count != 1, f"the frame arrived {count} times"


run_scenario(check_unicast, AdoptionFleet)
