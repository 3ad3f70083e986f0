#!/usr/bin/env -S python3 -B
"""After `vm move --cold` off a dead host, the guest must get each broadcast once and in order.

h0 is cut off with `web`, which is then started on h1 beside `neighbor`. `neighbor` is moved off h1
300 ms later. The controller's messages to the host of `sender` take 1.5 s. With --control,
`neighbor` stays on h1.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import BROADCAST, Guest


def main():
    guest = Guest("web", "red", 1, "h0")
    sender = Guest("sender", "red", 2, "h3")
    neighbor = Guest("neighbor", "red", 3, "h1")
    guests = [guest, sender, neighbor, Guest("other", "red", 4, "h2")]
    cluster = Cluster(4, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("sender", BROADCAST, 300)
    traffic.add_flow("neighbor", "sender")
    traffic.add_flow("sender", "neighbor")
    time.sleep(0.5)
    guest.stop()
    cluster.add_partition(["h0"])
    time.sleep(0.5)
    cluster.add_rule(
        {"extra_delay_us": 1_500_000}, sources=cluster.controller_names, destinations=[sender.host]
    )
    cluster.check_ctl("vm", "move", "web", "h1", "--cold")
    guest.start("h1")
    if "--control" not in sys.argv:
        time.sleep(0.3)
        neighbor.stop()
        cluster.check_ctl("vm", "move", "neighbor", "h2", "--cold")
        neighbor.start("h2")
    time.sleep(6)
    numbers = [
        delivery.number
        for delivery in traffic.deliveries
        if (delivery.receiver, delivery.run) == ("web", guest.run)
    ]
    if not numbers:
        raise SetupError("web got no broadcast on h1")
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
