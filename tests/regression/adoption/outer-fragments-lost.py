#!/usr/bin/env python3
"""An adopted host must reassemble the outer fragments that kernel VXLAN reassembles.

Linux discards a datagram if over 64 fragments from its source arrive between two of its own
(ipfrag_max_dist), so h1 must not delay first fragments alone. It receives from the unmanaged h2,
first under one owner and then through owner changes. With --control, the kernel keeps h1's traffic.
"""

import time

from adoption_setup import AdoptionFleet
from harness import run_scenario
from outer_fragments import check_delivery, create_guests

CYCLE_COUNT = 3


def check_loss(fleet, is_control):
    sender, receiver = create_guests(fleet)
    if not is_control:
        fleet.adopt_hosts(receiver.host)
    has_bug, finding = check_delivery(sender, receiver, lambda: time.sleep(1))
    if has_bug or is_control:
        return has_bug, f"under one owner, {finding}"

    def change_owners():
        for command in ("hand-back", "take-over") * CYCLE_COUNT:
            receiver.host.run_adopt(command)

    has_bug, finding = check_delivery(sender, receiver, change_owners)
    return has_bug, f"through owner changes, {finding}"


run_scenario(check_loss, AdoptionFleet)
