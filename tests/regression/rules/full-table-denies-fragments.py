#!/usr/bin/env python3
"""Idle flows in a VM's connection table make its host deny the fragments of allowed datagrams.

A resolver has made 250,000 UDP queries, as it does in 300 s at 830 a second. After 40 idle seconds
these entries may make room, and new flows work. But a first fragment cannot replace them, so every
later fragment is denied, also on a flow that a rule allows directly. --control makes 20,000
queries. --tap uses `tap` ports.
"""

import time

from harness import Fleet, run_scenario
from rules_setup import (DB_TAG, OTHER_TAG, WEB_TAG, UdpFlow, add_rule, create_guests,
                         enforce_rules, open_udp_socket)

DATAGRAM_COUNT = 20
LARGE_SIZE = 3000
IDLE_DURATION_S = 42
SERVER_PORTS = range(10000, 11000)


def run_test(fleet, is_control):
    web, db, other = create_guests(
        fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG]), ("other", 1, [OTHER_TAG])])
    add_rule(fleet, "allow", f"--from={WEB_TAG}", f"--to={DB_TAG}", "--protocol=udp",
             f"--ports=53,{SERVER_PORTS[0]}-{SERVER_PORTS[-1]}")
    add_rule(fleet, "allow", f"--from={OTHER_TAG}", f"--to={WEB_TAG}", "--protocol=udp",
             "--ports=514")
    enforce_rules(fleet)
    UdpFlow(web, db, 53).open_flow()
    db.run_shell("nft add table ip sink; "
                 "nft add chain ip sink input '{ type filter hook input priority 0; }'; "
                 f"nft add rule ip sink input udp dport {SERVER_PORTS[0]}-{SERVER_PORTS[-1]} drop")
    for client_port in range(20000, 20020 if is_control else 20250):
        with open_udp_socket(web, web.ipv4, client_port) as client:
            for port in SERVER_PORTS:
                client.sendto(b"query", (db.ipv4, port))
        time.sleep(0.02)
    time.sleep(IDLE_DURATION_S)

    query, log = UdpFlow(web, db, 53).open_flow(), UdpFlow(other, web, 514).open_flow()
    small_counts = [query.count_replies(DATAGRAM_COUNT), log.count_requests(DATAGRAM_COUNT)]
    large_counts = [query.count_replies(DATAGRAM_COUNT, LARGE_SIZE),
                    log.count_requests(DATAGRAM_COUNT, LARGE_SIZE)]
    print(fleet.run_overlayctl("rule", "drops", "vni-100", "--limit=4").stdout)
    return (
        min(small_counts + large_counts) < DATAGRAM_COUNT,
        f"of {DATAGRAM_COUNT} replies on a new flow and {DATAGRAM_COUNT} datagrams that a rule "
        f"allows, {small_counts} arrived with 32 bytes and {large_counts} with {LARGE_SIZE} bytes",
    )


run_scenario(run_test, Fleet, 115)
