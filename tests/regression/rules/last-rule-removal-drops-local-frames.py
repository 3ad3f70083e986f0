#!/usr/bin/env python3
"""Removing a network's last rule denies allowed frames between two guests of one adopted host.

The rule is `deny tcp 22`, and the traffic is UDP, which is allowed before and after the edit. With
--control, a second rule stays.
"""

import time

from harness import Fleet, run_scenario
from rules_setup import (DB_TAG, NETWORK, WEB_TAG, CountedStream, UdpFlow, add_rule, create_guests,
                         pin_neighbors)

EDIT_COUNT = 10


def run_test(fleet, is_control):
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 0, [DB_TAG])])
    pin_neighbors(web, db)
    if is_control:
        add_rule(fleet, "deny", "--protocol=tcp", "--ports=23")
    stream = CountedStream(UdpFlow(web, db, 5000).open_flow(), 20_000)
    for _ in range(EDIT_COUNT):
        add_rule(fleet, "deny", "--protocol=tcp", "--ports=22", "--name=ssh")
        time.sleep(0.2)
        fleet.run_overlayctl("rule", "remove", NETWORK, "ssh", "--wait")
        time.sleep(0.2)
    sent_count, lost_count = stream.finish_stream()
    return (
        lost_count > 0,
        f"{lost_count} of {sent_count} allowed datagrams between two guests of one bridge "
        "were lost "
        f"in {EDIT_COUNT} removals of a rule; the drop counters are {web.host.get_drops()}",
    )


run_scenario(run_test, Fleet, 110)
