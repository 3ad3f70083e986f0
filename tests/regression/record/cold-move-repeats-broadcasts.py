#!/usr/bin/env -S python3 -B
"""After `vm move --cold`, the new run of the guest must get each broadcast once and in order.

`sender` shares the old host h0 with the stopped VM. The controller's messages to h0 are delayed by
20 ms. With --control, `sender` is on a third host.
"""

import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import BROADCAST, Guest


def main():
    guest = Guest("web", "red", 1, "h0")
    guests = [
        guest,
        Guest("sender", "red", 2, "h2" if "--control" in sys.argv else "h0"),
        Guest("neighbor", "red", 3, "h1"),
    ]
    cluster = Cluster(3, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("sender", BROADCAST, 1000)
    if "--no-delay" not in sys.argv:
        cluster.add_rule(
            {"extra_delay_us": 20_000}, sources=cluster.controller_names, destinations=["h0"]
        )
    time.sleep(0.5)
    guest.stop()
    time.sleep(0.5)
    cluster.check_ctl("vm", "move", "web", "h1", "--cold", "--wait")
    guest.start("h1")
    guest.wait_until_running(10)
    time.sleep(2)
    numbers = [
        delivery.number
        for delivery in traffic.deliveries
        if (delivery.receiver, delivery.run) == ("web", guest.run)
    ]
    if not numbers:
        raise RuntimeError("web got no broadcast on h1")
    first_copies = list(dict.fromkeys(numbers))
    repeated_count = len(numbers) - len(first_copies)
    reordered_count = sum(
        number < max(first_copies[: index + 1]) for index, number in enumerate(first_copies)
    )
    is_broken = bool(repeated_count or reordered_count)
    print(
        f"{'FAILED' if is_broken else 'PASSED'}: of {len(numbers)} broadcasts that one run of web "
        f"got, {reordered_count} were out of order and {repeated_count} were repeats"
    )
    return int(is_broken)


run_isolated(main)
