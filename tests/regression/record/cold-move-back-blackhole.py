#!/usr/bin/env -S python3 -B
"""A VM that returns to its old host with `vm move --cold` must get its network's frames.

The VM migrates from h0 to h1, stops there, and is relocated to h0. The controller's messages to
h0 are delayed by 500 ms until the second command has returned. --control leaves out that delay.
"""

import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest, get_time

SENDERS = ("sender1", "sender2")
OBSERVATION_S = 20


def main():
    guest = Guest("web", "red", 1, "h0")
    guests = [
        guest,
        Guest("sender1", "red", 2, "h1"),
        Guest("sender2", "red", 3, "h2"),
        Guest("neighbor", "red", 4, "h0"),
    ]
    cluster = Cluster(3, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    rule = cluster.add_rule(
        {"extra_delay_us": 1 if "--control" in sys.argv else 500_000},
        sources=cluster.controller_names,
        destinations=["h0"],
    )
    cluster.check_ctl("vm", "move", "web", "h1", "--wait")
    guest.migrate("h1")
    time.sleep(0.1)
    guest.stop()
    cluster.check_ctl("vm", "move", "web", "h0", "--cold", "--wait")
    cluster.remove_rule(rule)
    guest.start("h0")
    guest.wait_until_running(10)
    wait_status = cluster.run_ctl("wait", "--moves")[0]
    start = get_time()
    for sender in SENDERS:
        traffic.add_flow(sender, "web")
        traffic.add_flow("web", sender)
    time.sleep(OBSERVATION_S)
    traffic.streams = []
    time.sleep(0.5)
    cluster.run_ctl("status")
    cluster.run_ctl("trace", "sender2", "web")
    counters = cluster.get_host("h0").get_status()["counters"]
    print(
        "drops on h0:",
        {name: count for name, count in counters.items() if name.startswith("drop_") and count},
    )
    sent_count, delivered_count = map(
        sum, zip(*(traffic.count_frames(sender, "web", start) for sender in SENDERS))
    )
    is_broken = delivered_count < sent_count
    print(
        f"{'FAILED' if is_broken else 'PASSED'}: web got {delivered_count} of {sent_count} frames "
        f"in the {OBSERVATION_S} s after `wait --moves` exited {wait_status}"
    )
    return int(is_broken)


run_isolated(main)
