#!/usr/bin/env python3
"""take-over must refuse if source port translation would cut a working pair.

h1 masquerades its UDP packets with random source ports, which kernel VXLAN tolerates. One
lane gets the port of the same lane of another worker, as it can by chance.
With --control, it has no such rule.
"""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20
RULESET = """table ip translation {
  chain postrouting {
    type nat hook postrouting priority srcnat
    oifname eth0 udp sport 61447 masquerade to :61463
    oifname eth0 meta l4proto udp masquerade fully-random
  }
}"""


def check_scenario(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    if not is_control:
        sender.host.run_command("nft", "-f", "-", input_text=RULESET)
    exit_statuses = []
    for host in fleet.hosts:
        wait_for_delivery(sender, receiver)
        host.start_daemon()
        exit_statuses.append(host.run_adopt("take-over", check=False).returncode)
    for _ in range(6):
        time.sleep(0.5)
        delivered_count = count_delivered(sender, receiver, FRAME_COUNT)
    return delivered_count != FRAME_COUNT, (
        f"take-over exited {exit_statuses}, and {delivered_count} of {FRAME_COUNT} frames arrived")


run_scenario(check_scenario, AdoptionFleet)
