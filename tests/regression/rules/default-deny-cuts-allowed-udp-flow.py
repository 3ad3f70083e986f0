#!/usr/bin/env python3
"""A UDP flow that a rule allows gets no reply for 300 s after the default becomes `deny`.

web sends requests to port 5000 of db throughout, and db streams datagrams back. The operator adds
the rule, then sets `stateful`, and then `default deny`. If db's datagram is the first that web's
host tracks, the host records db as the opener, and web's requests never change that. With
--control, web's request is the first. --tap uses `tap` ports.
"""

import time

from harness import Fleet, run_scenario
from rules_setup import (DB_TAG, LEARNING_DURATION_S, WEB_TAG, UdpFlow, add_rule, create_guests,
                         set_network)

ROUND_COUNT = 30


def run_test(fleet, is_control):
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG])])
    flow = UdpFlow(web, db, 5000).open_flow()
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=udp", "--ports=5000")
    set_network(fleet, "--stateful=true")
    if not is_control:
        flow.count_replies()
    flow.open_flow()
    time.sleep(LEARNING_DURATION_S)
    flow.open_flow()
    set_network(fleet, "--default=deny")
    start_time = time.monotonic()
    request_count = reply_count = 0
    for _ in range(ROUND_COUNT):
        request_count += flow.count_requests()
        reply_count += flow.count_replies()
    print(fleet.run_overlayctl("trace", "web", "db", "--protocol=udp", "--port=5000",
                               f"--source-port={flow.client.getsockname()[1]}").stdout)
    return (
        reply_count < request_count - 1,
        f"in the {time.monotonic() - start_time:.0f} s after `--default deny`, {request_count} of "
        f"{ROUND_COUNT} requests and {reply_count} of {ROUND_COUNT} replies arrived",
    )


run_scenario(run_test, Fleet, 110)
