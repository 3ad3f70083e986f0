#!/usr/bin/env python3
"""A flow must keep its order between the slow and the fast path behind pfifo_fast.

The VXLAN devices have `tos 0x28` (AF11), which `take-over` preserves. The sender's uplink has
Linux's default qdisc, pfifo_fast, below a tbf that stands for a link of 20 Mbit/s. A guest sends
bursts of one UDP flow that average a tenth of that rate, and every tenth datagram is fragmented.
No queue overflows. With --control, the devices have no `tos`. With --kernel, no host is adopted.
"""

import sys
import time

from fast_path_setup import (add_neighbors, count_reordered, disable_uplink_offloads,
                             open_udp_socket, read_numbers, serialize_links, wait_for_fast_path)
from harness import Fleet, Layout, LinuxGuest, run_scenario

BURST_COUNT, BURST_SIZE = 20, 40


def check_order(fleet, is_control):
    options = Layout.vxlan_options + ("" if is_control else " tos 0x28")
    hosts = fleet.create_hosts(2, Layout(vxlan_options=options))
    sender, receiver = (LinuxGuest(host) for host in hosts)
    disable_uplink_offloads(*hosts)
    add_neighbors(sender, receiver)
    serialize_links(sender, receiver)
    sender.host.run_shell("""
        tc qdisc add dev eth0 root handle 1: tbf rate 20mbit burst 3200 limit 1m
        tc qdisc add dev eth0 parent 1:1 pfifo_fast""")
    fleet.apply_inventory()
    if "--kernel" not in sys.argv:
        fleet.adopt_hosts()
        wait_for_fast_path(sender, receiver)
    server, client = (open_udp_socket(guest, guest.ipv4) for guest in (receiver, sender))
    for number in range(BURST_COUNT * BURST_SIZE):
        size = 2000 if number % 10 == 5 else 1200
        client.sendto(number.to_bytes(4, "big").ljust(size, b"\0"), server.getsockname())
        time.sleep(0.2 if number % BURST_SIZE == BURST_SIZE - 1 else 0.0002)
    numbers = read_numbers(server, 1)
    reordered_count = count_reordered(numbers)
    lost_count = BURST_COUNT * BURST_SIZE - len(set(numbers))
    repeated_count = len(numbers) - len(set(numbers))
    return reordered_count or lost_count or repeated_count, (
        f"of {BURST_COUNT * BURST_SIZE} datagrams of one flow, {reordered_count} were reordered, "
        f"{lost_count} lost and {repeated_count} repeated")


run_scenario(check_order, Fleet, timeout_s=110)
