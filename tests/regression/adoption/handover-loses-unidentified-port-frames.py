#!/usr/bin/env python3
"""A handover must keep the frames that are held for a guest's unidentified new port.

The guest resumes on h2, whose overlayd then hands over. The port gets its `fe` address within the
1 s for which frames are held. With --control, there is no handover.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import SetupError, run_scenario, wait_for_delivery

FRAME_COUNT = 50
HOLD_TIMEOUT_S = 1
ATTEMPT_COUNT = 5


def check_handover(fleet, is_control):
    client, *movers = fleet.create_guests(3, *[1] * ATTEMPT_COUNT)
    # With tag rules, a frame's source address does not identify its port.
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 9, action = "deny" }]'),
        *(format_vm(guest.port, guest) for guest in (client, *movers)),
    )
    fleet.adopt_hosts(*fleet.hosts)
    new_host = fleet.hosts[1]
    for index, mover in enumerate(movers):
        fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
        wait_for_delivery(mover, client)
        arrived = TapGuest(new_host, 100, mover.mac, f"new{index}", f"02:00:00:00:09:{index:02x}")
        start_time = time.monotonic()
        for number in range(FRAME_COUNT):
            arrived.send_frame(client.mac, number)
        if is_control:
            time.sleep(HOLD_TIMEOUT_S / 2)
        else:
            previous_daemon = new_host.daemon
            new_host.start_daemon("--handover", waits=False)
            previous_daemon.wait(20)
        new_host.run_shell(f"ip link set {arrived.port} address fe{mover.mac[2:]}")
        elapsed_s = time.monotonic() - start_time
        arrived.wait_for_arrival_port()
        time.sleep(2)
        lost_count = len(set(range(FRAME_COUNT)) - set(client.read_sequence_numbers()))
        wait_for_delivery(arrived, client)
        if elapsed_s < HOLD_TIMEOUT_S:
            return lost_count > 0, (f"{lost_count} of {FRAME_COUNT} frames were lost; the port got "
                                    f"its address after {elapsed_s:.2f} s")
    raise SetupError(f"each of {ATTEMPT_COUNT} attempts took over {HOLD_TIMEOUT_S} s")


run_scenario(check_handover, AdoptionFleet)
