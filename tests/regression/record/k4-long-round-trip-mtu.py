#!/usr/bin/env -S python3 -B
"""K4: at a 1.9 s round trip and a path MTU of 1,500, a switch and a rollback must lose no frame.

One flow alternates frames that fit with oversize ones. Each frame must be delivered or get a
too-big signal. With --control, the round trip is 2 ms. --delay-ms sets the delay of one direction.
"""

import argparse
import itertools
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

IP_SIZES = (200, 1300, 200, 1400, 200, 1480)
MAX_FITTING_IP_SIZE = 1386


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--delay-ms", type=int, default=950)
    options = parser.parse_args()
    guests = [
        Guest("client", "red", 1, "h0", tags=list(range(1, 16))),
        Guest("web", "red", 2, "h1"),
    ]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1).start()
    cluster.add_rule(
        {
            "delay_us": 1000 * (1 if options.control else options.delay_ms),
            "mtu": 1500,
            "icmp": False,
        },
        classes=["tenant", "control"],
    )
    traffic = cluster.traffic
    ip_sizes = itertools.cycle(IP_SIZES)
    traffic.add_stream("client", 200, lambda: ("web", 0, next(ip_sizes)))
    for command in (("stage", "switched", "--all"), ("rollback", "legacy")):
        time.sleep(20)
        cluster.check_ctl(*command, "--accept-mtu-reduction")
    time.sleep(25)
    traffic.streams = []
    time.sleep(12)
    delivered = {delivery.number for delivery in traffic.deliveries}
    refused = {signal.number for signal in traffic.signals if not signal.is_suspected}
    lost_sizes = [
        frame.ip_size
        for number, frame in enumerate(traffic.sent)
        if number not in delivered and number not in refused
    ]
    fitting_count = sum(ip_size <= MAX_FITTING_IP_SIZE for ip_size in lost_sizes)
    print(
        f"{'FAILED' if lost_sizes else 'PASSED'}: of {len(traffic.sent)} frames, {fitting_count} "
        f"that fit were lost, and {len(lost_sizes) - fitting_count} larger ones were lost without "
        "a signal"
    )
    return int(bool(lost_sizes))


run_isolated(main)
