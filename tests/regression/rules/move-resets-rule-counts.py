#!/usr/bin/env python3
"""`rule list` and `rule drops` forget a host's counts and samples when its last VM of a network
leaves.

No overlayd restarts, and no host is named as silent. A rule that has admitted traffic then shows 0
frames. --control leaves a second VM of the network on the old host.
"""

import time

from harness import Fleet, SetupError, run_scenario
from rules_setup import (DB_TAG, NETWORK, WEB_TAG, UdpFlow, add_rule, create_guests, enforce_rules,
                         read_json)

DATAGRAM_COUNT = 100


def read_counts(fleet):
    """Returns the frames of the first rule and of the default, and the number of samples."""
    rules = read_json(fleet, "rule", "list", NETWORK)
    if rules["silent_hosts"]:
        raise SetupError(f"hosts did not answer: {rules['silent_hosts']}")
    return (rules["rules"][0]["frame_count"], rules["default_frame_count"],
            len(read_json(fleet, "rule", "drops", NETWORK)["frames"]))


def run_test(fleet, is_control):
    web, db, *_ = create_guests(
        fleet, 3,
        [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG])] + ([("idle", 1, [])] if is_control else []))
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=udp", "--ports=5000")
    enforce_rules(fleet)
    UdpFlow(web, db, 5000).count_requests(DATAGRAM_COUNT)
    UdpFlow(web, db, 5001).count_requests(DATAGRAM_COUNT)
    time.sleep(2.5)
    counts_before = read_counts(fleet)
    if min(counts_before) == 0:
        raise SetupError(f"the counts before the move are {counts_before}")
    new_host = fleet.hosts[2]
    db.migrate_guest(new_host,
                     lambda: fleet.run_overlayctl("vm", "move", "db", new_host.name, "--wait"))
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(2.5)
    counts_after = read_counts(fleet)
    return (
        any(after < before for before, after in zip(counts_before, counts_after)),
        f"the rule's frames, the default's frames and the samples were {counts_before} before the "
        f"move of db, and {counts_after} after it",
    )


run_scenario(run_test, Fleet, 110)
