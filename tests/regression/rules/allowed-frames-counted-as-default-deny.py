#!/usr/bin/env python3
"""After `--default deny`, `rule list` shows the frames that `default allow` delivered as denied.

A rule's ID changes with its action, but the default's does not. --control sends no frame before the
change. --tap uses `tap` ports.
"""

from harness import Fleet, SetupError, run_scenario
from rules_setup import (DB_TAG, NETWORK, WEB_TAG, UdpFlow, add_rule, create_guests, read_json,
                         set_network)

DATAGRAM_COUNT = 500


def run_test(fleet, is_control):
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG])])
    flow = UdpFlow(web, db, 5000).open_flow()
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=tcp", "--ports=5432")
    set_network(fleet, "--stateful=true")
    delivered_count = 0 if is_control else flow.count_requests(DATAGRAM_COUNT)
    if not is_control and delivered_count != DATAGRAM_COUNT:
        raise SetupError(f"`default allow` delivered {delivered_count} of {DATAGRAM_COUNT}")
    set_network(fleet, "--default=deny")
    print(fleet.run_overlayctl("rule", "list", NETWORK).stdout)
    listed_count = read_json(fleet, "rule", "list", NETWORK)["default_frame_count"]
    denied_count = sum(host.get_counters().get("drop_policy", 0) for host in fleet.hosts)
    return (
        listed_count > denied_count + DATAGRAM_COUNT // 2,
        f"`rule list` shows {listed_count} frames for `default deny`, and the hosts have denied "
        f"{denied_count}",
    )


run_scenario(run_test, Fleet, 110)
