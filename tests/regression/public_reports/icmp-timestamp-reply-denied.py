#!/usr/bin/env python3
"""A rule of a stateful network allows all ICMP from one VM to another. The replies to its timestamp
requests must then need no rule, as with Linux's connection tracking.

--control sends echo requests.
"""

import socket
import struct
import time

from harness import Fleet, run_scenario
from report_setup import create_adopted_pair, read_datagrams

REQUEST_COUNT = 10


def run_trial(fleet, is_control):
    client, server = create_adopted_pair(fleet, keys_by_index=("tags = [1]", "tags = [2]"))
    fleet.run_overlayctl("rule", "add", "vni-100", "allow", "--from",
                         1, "--to", 2, "--protocol", "icmp")
    fleet.run_overlayctl("network", "set", "vni-100", "--stateful", "true", "--default", "deny",
                         "--wait")
    client.wait_for_ping(server.ipv4)
    request_type, reply_type = (8, 0) if is_control else (13, 14)
    with client.enter_namespace():
        handle = socket.socket(socket.AF_INET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, 1)
    handle.setblocking(False)
    for number in range(REQUEST_COUNT):
        checksum = 0xFFFF - (request_type << 8) - 7 - number
        handle.sendto(struct.pack("!BBHHH12x", request_type, 0,
                      checksum, 7, number), (server.ipv4, 0))
        time.sleep(0.1)
    time.sleep(0.5)
    reply_count = sum(packet[20] == reply_type for packet in read_datagrams(handle))
    return reply_count < REQUEST_COUNT, (
        f"{reply_count} of {REQUEST_COUNT} allowed ICMP requests of type {request_type} "
        "got a reply")


run_scenario(run_trial, Fleet, timeout_s=110)
