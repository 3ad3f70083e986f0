#!/usr/bin/env -S python3 -B
"""K18: tag rules must judge a shared or unlisted address by its real sender before its upgrade.

h0 runs $PREVIOUS_RELEASE. In network red, `denied` sends from an address that it
shares with `allowed`. In network blue, which allows only the gateway's tag, `worker` is added
beside the gateway while h1 reaches no controller. The gateway's own frames from an unlisted address
must all arrive. With --control, h0 runs the current release.
"""

import os
import sys
import time
from pathlib import Path

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import Guest

SHARED_MAC = bytes.fromhex("00005e000101")
UNLISTED_MAC = bytes.fromhex("02aaaaaaaaaa")
FROM_ALIAS_FLOW = 4
NETWORKS = {
    "red": 'vni = 100\nrules = [{ action = "deny", source_tag = 7 }]',
    "blue": 'vni = 200\ndefault = "deny"\nrules = [{ action = "allow", source_tag = 1 }]',
}


class MixedCluster(Cluster):
    def start_node(self, name, program="overlayd", **options):
        if name == "h0" and "--control" not in sys.argv:
            program = Path(os.environ["PREVIOUS_RELEASE"]).resolve() / program
        return super().start_node(name, program, **options)


def main():
    settings = {"alias": SHARED_MAC, "extra_macs": [SHARED_MAC.hex(":")]}
    guests = [Guest("allowed", "red", 1, "h0", **settings),
              Guest("denied", "red", 2, "h0", tags=[7], **settings), Guest("web", "red", 3, "h1"),
              Guest("gateway", "blue", 4, "h0", tags=[1], is_gateway=True, alias=UNLISTED_MAC),
              Guest("database", "blue", 5, "h1")]
    cluster = MixedCluster(2, NETWORKS, guests, replica_count=1).start()
    traffic = cluster.traffic
    traffic.add_flow("gateway", "database", flow=FROM_ALIAS_FLOW)
    time.sleep(1)
    cluster.add_partition(["h1"], cluster.controller_names)
    worker = cluster.guests["worker"] = Guest("worker", "blue", 6, "h0", tags=[2])
    cluster.apply_inventory()
    worker.start()
    worker.wait_until_running(10)
    traffic.add_flow("denied", "web", flow=FROM_ALIAS_FLOW)
    traffic.add_flow("worker", "database")
    traffic.add_flow("gateway", "database")
    time.sleep(2)
    traffic.streams = []
    time.sleep(0.5)
    if traffic.count_frames("gateway", "database")[1] == 0:
        raise SetupError("no allowed frame of the gateway was delivered")
    shared = traffic.count_frames("denied", "web")
    unlisted = traffic.count_frames("worker", "database")
    allowed = traffic.count_frames("gateway", "database", flow=FROM_ALIAS_FLOW)
    is_broken = shared[1] + unlisted[1] != 0 or allowed[1] != allowed[0]
    print(f"{'FAILED' if is_broken else 'PASSED'}: {shared[1]} of {shared[0]} denied frames from "
          f"the shared address were delivered, and {unlisted[1]} of {unlisted[0]} from the VM "
          f"beside the gateway; {allowed[1]} of the gateway's {allowed[0]} arrived")
    return int(is_broken)


run_isolated(main)
