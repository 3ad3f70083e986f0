#!/usr/bin/env python3
"""Multicast fragments that a TAP port gives up must count as its VM's drops, not as received.

vm1 sends the first fragments of 1,000 datagrams. With --control, they are whole datagrams.
"""

import socket
import struct
import time

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated

DATAGRAM_COUNT = 1000
MORE_FRAGMENTS = 0x2000
ETHERNET_HEADER = bytes.fromhex("01005e010203 020000000001 0800")


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1), format_vm(2, 1)])
    fleet.start_hosts()
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW, 0)
    sender.bind(("tap1", 0))
    for number in range(DATAGRAM_COUNT):
        header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 100, number,
                             0 if is_control else MORE_FRAGMENTS, 64, 17, 0,
                             10, 0, 0, 1, 224, 1, 2, 3)
        sender.send(ETHERNET_HEADER + header + bytes(80))
    time.sleep(1)
    status = fleet.get_host(1).get_status()
    port = next(port for port in status["ports"] if "vm2" in port.values())
    drop_count = status["counters"]["drop_incomplete_datagram"]
    is_bug = port["received_drops"] < drop_count
    print(f"{'BUG' if is_bug else 'OK'}: drop_incomplete_datagram is {drop_count}; vm2 has "
          f"received_frames {port['received_frames']} and received_drops {port['received_drops']}")
    return int(is_bug)


run_isolated(run_test)
