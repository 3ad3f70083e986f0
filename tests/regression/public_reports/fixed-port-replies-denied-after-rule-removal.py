#!/usr/bin/env python3
"""Two VMs of a stateful network talk UDP from port 500 to port 500, as IKE does. Rules allow both
directions, and `right` has sent first. The rule from `right` to `left` is then removed. `left` may
still open flows, so its requests must be answered.

--control lets `left` send first.
"""

import time

from harness import Fleet, run_scenario
from report_setup import create_adopted_pair, open_udp_socket, read_datagrams, require_condition

PORT = 500
DURATION_S = 40


def send_request(client, server):
    """Returns whether the request and its reply have arrived."""
    client.sendto(b"request", server.getsockname())
    time.sleep(0.25)
    has_request = bool(read_datagrams(server))
    if has_request:
        server.sendto(b"reply", client.getsockname())
    time.sleep(0.25)
    return has_request, bool(read_datagrams(client))


def run_trial(fleet, is_control):
    left, right = create_adopted_pair(fleet, keys_by_index=("tags = [1]", "tags = [2]"))
    for name, source_tag, destination_tag in (("rightward", 1, 2), ("leftward", 2, 1)):
        fleet.run_overlayctl("rule", "add", "vni-100", "allow", "--from", source_tag, "--to",
                             destination_tag, "--protocol", "udp", "--ports", PORT, "--name", name)
    fleet.run_overlayctl("network", "set", "vni-100", "--stateful", "true", "--default", "deny",
                         "--wait")
    time.sleep(3)
    left_socket, right_socket = (open_udp_socket(guest, guest.ipv4, PORT)
                                 for guest in (left, right))
    sockets = (left_socket, right_socket) if is_control else (right_socket, left_socket)
    require_condition(all(send_request(*sockets)), "the first exchange fails")
    fleet.run_overlayctl("rule", "remove", "vni-100", "leftward", "--wait")
    results = []
    while len(results) < 2 * DURATION_S and not any(has_reply for _, has_reply in results):
        results.append(send_request(left_socket, right_socket))
    request_count, reply_count = map(sum, zip(*results))
    trace = fleet.run_overlayctl("trace", left.name, right.name,
                                 "--protocol", "udp", "--port", PORT, check=False).stdout
    trace = [line for line in trace.splitlines() if line.startswith("Reply")]
    return reply_count == 0, (
        f"{request_count} of {len(results)} allowed requests arrived, and {reply_count} "
        "replies, in "
        f"{len(results) / 2:.0f} s; `overlayctl trace` says: {trace}")


run_scenario(run_trial, Fleet, timeout_s=110)
