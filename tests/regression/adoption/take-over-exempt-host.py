#!/usr/bin/env python3
"""`take-over` of an exempt host in a finalized fleet. With --control, only overlayd is started."""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery


def check_take_over(fleet, is_control):
    client, gateway = fleet.create_guests(1, 2)
    fleet.apply_guests(client, gateway)
    fleet.adopt_hosts(client.host)
    fleet.run_overlayctl("host", "set", gateway.host.name, "--exempt", "true", "--wait")
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    fleet.run_overlayctl("finalize", "--wait")
    wait_for_delivery(gateway, client)
    gateway.host.start_daemon()

    counts = []
    for command in ("take-over", "hand-back"):
        if not is_control:
            result = gateway.host.run_adopt(command, "--timeout", 10, check=False)
            print(f"{command} exited {result.returncode}: {result.stderr.strip()}")
        time.sleep(1)
        counts.append(count_delivered(gateway, client))
    return counts != [20, 20], (
        f"the exempt host's guest sent {counts[0]} of 20 frames successfully after take-over and "
        f"{counts[1]} of 20 after hand-back; the owner is {gateway.host.get_owner()}")


run_scenario(check_take_over, AdoptionFleet)
