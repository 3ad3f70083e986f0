#!/usr/bin/env python3
"""A non-IP frame that exceeds its receiver's unmergeable buffers must give a too-big event.

--control sends a frame that exceeds the path instead.
"""

import os
import select
import socket

from device_fleet import get_vm_mac, open_socket, run_command, run_in_private_namespaces
from small_buffers import IP_PMTUDISC_DO, SmallBufferFleet


def run_test(is_control):
    SmallBufferFleet(IP_PMTUDISC_DO)
    subscribers = [socket.socket(socket.AF_UNIX) for _ in range(2)]
    for number, subscriber in enumerate(subscribers, 1):
        subscriber.connect(f"{os.environ['FLEET_DIRECTORY']}/h{number}/run/events.sock")
    run_command("ip link set tap1 mtu 9200", "h1")
    run_command("ip link set eth0 mtu 9200", "vm1")
    header = bytes.fromhex(f"{get_vm_mac(2)}{get_vm_mac(1)}88b6".replace(":", ""))
    open_socket("vm1", socket.AF_PACKET, socket.SOCK_RAW).sendto(
        header.ljust(9200 if is_control else 8000, b"x"), ("eth0", 0))
    has_event = bool(select.select(subscribers, [], [], 3)[0])
    print("OK: the frame has an event" if has_event else "BUG: neither host has an event")
    return int(not has_event)


run_in_private_namespaces(run_test)
