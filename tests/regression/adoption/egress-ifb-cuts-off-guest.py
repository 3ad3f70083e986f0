#!/usr/bin/env python3
"""AD3: a rate cap on an ifb device behind a guest port's egress must keep working after take-over.

With --control, the same tbf qdisc is on the port itself.
"""

import time

from adoption_setup import AdoptionFleet
from harness import SetupError, count_delivered, run_scenario

SHAPER = "root tbf rate 100mbit burst 100k limit 1m"


def check_delivery(fleet, is_control):
    guest, neighbor, client = guests = fleet.create_guests(1, 1, 2)
    fleet.apply_guests(*guests)
    guest.host.run_shell(
        f"tc qdisc add dev {guest.port} {SHAPER}" if is_control else
        f"ip link add shaper0 up type ifb; tc qdisc replace dev shaper0 {SHAPER}; "
        f"tc qdisc add dev {guest.port} clsact; tc filter add dev {guest.port} egress "
        "protocol all u32 match u32 0 0 action mirred egress redirect dev shaper0")
    if (count_delivered(neighbor, guest), count_delivered(client, guest)) != (20, 20):
        raise SetupError("the shaper loses frames under kernel VXLAN")
    fleet.adopt_hosts(*fleet.hosts)
    time.sleep(5)
    counts = count_delivered(neighbor, guest), count_delivered(client, guest)
    return counts != (20, 20), (
        f"5 s after take-over, {counts[0]} of 20 local and {counts[1]} of 20 remote frames "
        f"arrived; status: {' '.join(fleet.run_overlayctl('status').stdout.split())}")


run_scenario(check_delivery, AdoptionFleet)
