#!/usr/bin/env python3
"""A non-IP frame that exceeds its receiver's unmergeable buffers must give a too-big event.

--control sends a frame that exceeds the path instead.
"""

import json
import select
import socket

from harness import (SetupError, format_mac, get_fleet_directory, open_socket, run_isolated,
                     run_shell)
from small_buffers import IP_PMTUDISC_DO, SmallBufferFleet


def run_test(is_control):
    # The guest disconnects when this object is freed.
    fleet = SmallBufferFleet(IP_PMTUDISC_DO)
    subscribers = [socket.socket(socket.AF_UNIX) for _ in range(2)]
    for number, subscriber in enumerate(subscribers, 1):
        subscriber.connect(f"{get_fleet_directory()}/h{number}/run/events.sock")
    run_shell("ip link set tap1 mtu 9200", "h1")
    run_shell("ip link set eth0 mtu 9200", "vm1")
    header = bytes.fromhex(f"{format_mac(2)}{format_mac(1)}88b6".replace(":", ""))
    open_socket("vm1", socket.AF_PACKET, socket.SOCK_RAW).sendto(
        header.ljust(9200 if is_control else 8000, b"x"), ("eth0", 0))
    events = [json.loads(subscriber.makefile().readline())
              for subscriber in select.select(subscribers, [], [], 3)[0]]
    is_bug = [(event["vm"], event["frame_size"], event["headers"][:28]) for event in events] != [
        ("vm1", 9200 if is_control else 8000, header.hex())]
    print(f"{'BUG' if is_bug else 'OK'}: the hosts have the events {events}")
    if not fleet.is_delivered(100):
        raise SetupError("vm2 has disconnected")
    return int(is_bug)


run_isolated(run_test)
