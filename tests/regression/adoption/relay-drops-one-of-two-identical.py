#!/usr/bin/env python3
"""FR1: two identical frames must both arrive if an unmanaged host changes its entry between them.

The VM has moved from h1 to h2, and h1 relays the frames of the unmanaged h3 on a path that takes
100 ms. With --control, the two frames differ.
"""

import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import SetupError, run_scenario, wait_for_delivery
from delay_line import DelayLine

PATH_DELAY_S = 0.1


def check_unicast(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    client.host.run_shell("ip link set vxlan100 type vxlan nolearning")
    fleet.apply_guests(mover, client)
    DelayLine(fleet.hosts[0], fleet.hosts[1], lambda _: PATH_DELAY_S)
    fleet.adopt_hosts(*fleet.hosts[:2])
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    wait_for_delivery(client, mover)
    wait_for_delivery(arrived, client)
    mover.stop_guest()
    # Starting the command between the two frames would take too long.
    editor = client.host.start_process("command", "bridge", "-batch", "-", stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE, text=True)
    time.sleep(10)
    wait_for_delivery(client, arrived)
    time.sleep(0.5)
    arrived.read_sequence_numbers()
    client.send_frame(mover.mac, 1000)
    sent_at = time.monotonic()
    entry, new_address = f"{mover.mac} dev vxlan100 self", fleet.hosts[1].address
    print(f"fdb replace {entry} dst {new_address}\nfdb get {entry}", file=editor.stdin, flush=True)
    if new_address not in editor.stdout.readline() or time.monotonic() - sent_at >= PATH_DELAY_S:
        raise SetupError(f"`bridge fdb replace` failed or took over {PATH_DELAY_S} s")
    client.send_frame(mover.mac, 1001 if is_control else 1000)
    time.sleep(1)
    count = len(arrived.read_sequence_numbers())
    return count != 2, f"{count} of 2 frames arrived"


run_scenario(check_unicast, AdoptionFleet)
