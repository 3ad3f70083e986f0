#!/usr/bin/env python3
"""On a busy server, a TCP connection outlasts the removal of the rule that admitted it.

A contractor has an idle session to port 22 of a bastion, which may open TCP connections to any VM.
Other clients then make 250,000 short requests to the bastion's UDP service, which replace the
session's entry. The contractor's rule is removed, but the session resumes as the bastion's own.
--control makes 20,000 requests. --tap uses `tap` ports.
"""

import time

from harness import Fleet, SetupError, run_scenario
from rules_setup import (NETWORK, TcpConnection, UdpFlow, add_rule, create_guests, enforce_rules,
                         open_udp_socket)

CONTRACTOR_TAG, BASTION_TAG, CLIENT_TAG = 10, 20, 30
SERVER_PORTS = range(10000, 11000)
# The tables' times have a resolution of 4.3 s, and the oldest entry is replaced first.
IDLE_DURATION_S = 10


def run_test(fleet, is_control):
    contractor, bastion, client = create_guests(fleet, 2, [
        ("contractor", 0, [CONTRACTOR_TAG]), ("bastion", 1, [BASTION_TAG]),
        ("client", 0, [CLIENT_TAG])])
    add_rule(fleet, "allow", f"--from={BASTION_TAG}")
    add_rule(fleet, "allow", f"--from={CONTRACTOR_TAG}", f"--to={BASTION_TAG}", "--protocol=tcp",
             "--ports=22", "--name=contractor")
    add_rule(fleet, "allow", f"--from={CLIENT_TAG}", f"--to={BASTION_TAG}", "--protocol=udp",
             f"--ports=53,{SERVER_PORTS[0]}-{SERVER_PORTS[-1]}")
    enforce_rules(fleet)
    session = TcpConnection(contractor, bastion, 22)
    if not (session.can_send_request() and session.can_send_reply()):
        raise SetupError("the session does not work under its rule")
    UdpFlow(client, bastion, 53).open_flow()
    bastion.run_shell(
        "nft add table ip sink; "
        "nft add chain ip sink input '{ type filter hook input priority 0; }'; "
        f"nft add rule ip sink input udp dport {SERVER_PORTS[0]}-{SERVER_PORTS[-1]} drop")
    time.sleep(IDLE_DURATION_S)
    for client_port in range(20000, 20020 if is_control else 20250):
        with open_udp_socket(client, client.ipv4, client_port) as handle:
            for port in SERVER_PORTS:
                handle.sendto(b"request", (bastion.ipv4, port))
        time.sleep(0.02)

    fleet.run_overlayctl("rule", "remove", NETWORK, "contractor", "--wait")
    delivered_count = 0
    while delivered_count < 10 and session.can_send_request(8):
        delivered_count += 1
    return (
        delivered_count > 0,
        f"after `rule remove --wait`, the bastion received {delivered_count} of 10 messages on the "
        "contractor's session",
    )


run_scenario(run_test, Fleet, 115)
