#!/usr/bin/env python3
"""On an adopted host, `rule drops` and `rule list` report allowed traffic as denied.

web sends an allowed datagram to db after a pause, and cache is an idle guest on web's bridge.
Replies on the bypass refresh no entry of that bridge, so it floods the datagram, and the classifier
judges, counts and logs the copy for cache. The script sets `ageing_time` to 5 s in place of 300 s,
which --control keeps.
"""

import time

from harness import Fleet, Layout, SetupError, run_scenario
from rules_setup import (DB_TAG, NETWORK, OTHER_TAG, WEB_TAG, UdpFlow, add_rule, create_guests,
                         enforce_rules, read_json)

# A route between two VMs ends after 5 to 10 s without a frame.
PAUSE_S = 13
ROUND_COUNT = 3


def run_test(fleet, is_control):
    web, db, _ = create_guests(
        fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG]), ("cache", 0, [OTHER_TAG])],
        layout=Layout(bridge_options=f"mcast_snooping 0 ageing_time "
                                     f"{30000 if is_control else 500}"))
    flow = UdpFlow(web, db, 5000).open_flow()
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=udp", "--ports=5000")
    enforce_rules(fleet)
    for _ in range(ROUND_COUNT):
        time.sleep(PAUSE_S)
        if not (flow.count_requests(timeout_s=2) and flow.count_replies()):
            raise SetupError("the allowed flow has lost a datagram")
    time.sleep(2)
    denied_count = read_json(fleet, "rule", "list", NETWORK)["default_frame_count"]
    samples = [frame for frame in read_json(fleet, "rule", "drops", NETWORK)["frames"]
               if frame["flow"].endswith(f"{db.ipv4}:5000")]
    print(fleet.run_overlayctl("rule", "drops", NETWORK).stdout)
    return (
        bool(samples),
        f"all {ROUND_COUNT} allowed requests arrived, `rule list` has {denied_count} frames for "
        f"`default deny`, and `rule drops` has {len(samples)} samples of that flow",
    )


run_scenario(run_test, Fleet, 110)
