#!/usr/bin/env -S python3 -B
"""The MTU that is signalled for an oversize broadcast must fit the paths to all its receivers.

The paths from h0 to h1 and h2 have MTUs of 1,500 and 1,400. With --control both have 1,400.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import BROADCAST, Guest

SMALLEST_PATH_MTU = 1400
VXLAN_OVERHEAD = 50


def main():
    guests = [Guest(f"vm{index}", "red", index + 1, f"h{index}") for index in range(3)]
    cluster = Cluster(3, {"red": "vni = 100"}, guests, replica_count=1).start()
    path_mtus = {"h1": SMALLEST_PATH_MTU if "--control" in sys.argv else 1500,
                 "h2": SMALLEST_PATH_MTU}
    for host, mtu in path_mtus.items():
        cluster.add_rule({"mtu": mtu}, sources=["h0"], destinations=[host],
                         classes=["tenant", "control"])
    traffic = cluster.traffic
    traffic.add_flow("vm0", BROADCAST, 10, ip_size=1500)
    time.sleep(4)
    traffic.streams.clear()
    time.sleep(2)
    lowest_mtus = {}
    for signal in traffic.signals:
        lowest_mtus[signal.number] = min(signal.mtu, lowest_mtus.get(signal.number, signal.mtu))
    if len(lowest_mtus) != len(traffic.sent):
        raise SetupError(f"{len(lowest_mtus)} of {len(traffic.sent)} broadcasts got a signal")
    ip_mtu = SMALLEST_PATH_MTU - VXLAN_OVERHEAD
    wrong_count = sum(mtu > ip_mtu for mtu in lowest_mtus.values())
    print(f"{'FAILED' if wrong_count else 'PASSED'}: {wrong_count} of {len(lowest_mtus)} "
          f"broadcasts were signalled only with an MTU above {ip_mtu}")
    return int(bool(wrong_count))


run_isolated(main)
