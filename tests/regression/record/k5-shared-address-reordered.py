#!/usr/bin/env -S python3 -B
"""K5: a frame from an address that two VMs list must not follow newer ones after a move's timeout.

`web` migrates from h0 to h1 while the packets of `master` take longer than that timeout to reach
h0. The host of `backup` is silent, so h1 still pulls from h0 when they arrive. With --control,
`backup` does not list the address.
"""

import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

SHARED_MAC = bytes.fromhex("00005e000101")
FROM_ALIAS_FLOW = 4
DELAY_US = 4_400_000


def main():
    settings = {"alias": SHARED_MAC, "extra_macs": [SHARED_MAC.hex(":")]}
    guests = [
        Guest("web", "red", 1, "h0"),
        Guest("master", "red", 2, "h2", **settings),
        Guest("backup", "red", 3, "h3", **({} if "--control" in sys.argv else settings)),
    ]
    cluster = Cluster(4, {"red": "vni = 100"}, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("master", "web", 1000, flow=FROM_ALIAS_FLOW)
    traffic.add_flow("backup", "web")
    cluster.check_ctl("vm", "move", "web", "h1", "--wait")
    time.sleep(1)
    cluster.add_partition(["h3"])
    cluster.add_rule({"delay_us": DELAY_US}, sources=["h2"], destinations=["h0"])
    time.sleep(0.02)
    cluster.guests["web"].migrate("h1")
    time.sleep(7)
    traffic.streams = []
    time.sleep(0.5)
    sent = traffic.list_frames("master", "web")
    numbers = set(sent)
    delivered = [delivery.number for delivery in traffic.deliveries if delivery.number in numbers]
    if sent[-1] not in delivered:
        raise SetupError("the frames of master did not resume after the move")
    is_broken = delivered != sorted(set(delivered))
    print(
        f"{'FAILED' if is_broken else 'PASSED'}: {len(delivered)} of {len(sent)} frames arrived, "
        f"{'not ' if is_broken else ''}in order"
    )
    return int(is_broken)


run_isolated(main)
