#!/usr/bin/env python3
"""When overlayd starts again on an adopted host, allowed frames between its own guests are denied.

The network has a rule with a protocol. The new process withdraws all rules from the classifier
before it loads its tables, and the fallback denies every frame of such a pair. --control has no
rule.
"""

import signal
import time

from harness import Fleet, run_scenario
from rules_setup import (DB_TAG, WEB_TAG, CountedStream, UdpFlow, add_rule, create_guests,
                         pin_neighbors)

RESTART_COUNT = 4


def run_test(fleet, is_control):
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 0, [DB_TAG])])
    pin_neighbors(web, db)
    if not is_control:
        add_rule(fleet, "deny", "--protocol=tcp", "--ports=22")
    stream = CountedStream(UdpFlow(web, db, 5000).open_flow(), 10_000)
    for _ in range(RESTART_COUNT):
        time.sleep(1)
        web.host.stop_daemon(signal.SIGTERM)
        web.host.start_daemon()
    sent_count, lost_count = stream.finish_stream()
    return (
        lost_count > 0,
        f"{lost_count} of {sent_count} allowed datagrams between two guests of one bridge "
        "were lost "
        f"in {RESTART_COUNT} restarts of overlayd; its drop counters are {web.host.get_drops()}",
    )


run_scenario(run_test, Fleet, 110)
