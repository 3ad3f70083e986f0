#!/usr/bin/env python3
"""A packet with DF that exceeds its receiver's unmergeable buffers must get a too-big signal.

The signalled MTU must be the largest that fits, and a packet without DF must be fragmented.
--control sends only packets that fit.
"""

import select
import socket

from harness import run_isolated
from small_buffers import (BUFFER_MTU, IP_MTU_DISCOVER, IP_PMTUDISC_DO, IP_PMTUDISC_DONT,
                           SmallBufferFleet)

IP_MTU = 14
HEADER_SIZE = 28


def run_test(is_control):
    fleet = SmallBufferFleet(IP_PMTUDISC_DONT)
    if not is_control and not fleet.is_delivered(8000):
        print("BUG: a packet without DF is not fragmented")
        return 1
    fleet.sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
    if not is_control:
        fleet.sender.send(bytes(8000))
        select.select([fleet.sender], [], [], 10)
        fleet.sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    mtu = fleet.sender.getsockopt(socket.IPPROTO_IP, IP_MTU)
    is_delivered = fleet.is_delivered(BUFFER_MTU - HEADER_SIZE)
    is_bug = mtu != (9000 if is_control else BUFFER_MTU) or not is_delivered
    print(f"{'BUG' if is_bug else 'OK'}: vm1's path MTU is {mtu}; a packet of {BUFFER_MTU} bytes "
          f"arrives: {is_delivered}")
    return int(is_bug)


run_isolated(run_test)
