#!/usr/bin/env python3
"""An egress filter that is added to an adopted VXLAN device must apply.

The filter discards every frame. With --control, the kernel still owns the host.
"""

from adoption_setup import AdoptionFleet
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery


def check_filter(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    if not is_control:
        fleet.adopt_hosts(sender.host)
    wait_for_delivery(sender, receiver)
    sender.host.run_shell(
        "ip link add discard0 up type ifb; tc qdisc add dev discard0 root pfifo limit 0; "
        "tc qdisc replace dev vxlan100 clsact; tc filter add dev vxlan100 egress u32 match u32 0 0 "
        "action mirred egress redirect dev discard0")
    is_applied = poll_until(lambda: count_delivered(sender, receiver) == 0, 3)
    return not is_applied, f"{count_delivered(sender, receiver)} of 20 frames passed"


run_scenario(check_filter, AdoptionFleet)
