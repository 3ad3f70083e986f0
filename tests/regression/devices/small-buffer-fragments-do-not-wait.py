#!/usr/bin/env python3
"""FR3, SZ4: a packet that is fragmented for a guest's small buffers must wait for a full ring.

vm1 sends 100 datagrams of 8,000 bytes without DF, which need 600 of vm2's buffers. vm2 has 256, and
starts to read after the last is sent. --control sends the same bytes in 600 datagrams that fit.
"""

import time

from harness import run_isolated
from small_buffers import IP_PMTUDISC_DONT, SmallBufferFleet


def run_test(is_control):
    fleet = SmallBufferFleet(IP_PMTUDISC_DONT)
    if not fleet.is_delivered(8000):
        print("BUG: a single datagram is not fragmented")
        return 1
    size, count = (1333, 600) if is_control else (8000, 100)
    for _ in range(count):
        fleet.sender.send(b"x" * size)
        time.sleep(0.0005)
    received_size = 0
    deadline = time.monotonic() + 5
    while received_size < size * count and time.monotonic() < deadline:
        time.sleep(0.03)
        # The payload follows the IP header and, in a first fragment, the UDP header.
        received_size += sum(frame[34 if frame[20] & 0x1F or frame[21] else 42:].count(b"x")
                             for frame in fleet._driver.receive_frames())
    is_bug = received_size != size * count
    print(f"{'BUG' if is_bug else 'OK'}: {received_size} of {size * count} payload bytes arrived")
    return int(is_bug)


run_isolated(run_test)
