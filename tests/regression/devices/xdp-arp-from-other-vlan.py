#!/usr/bin/env python3
"""ARP on another VLAN of the uplink must not change an AF_XDP host's next hop.

h1's interface is on a trunk: the underlay is untagged, and VLAN 10 is a separate network that uses
the same addresses. A machine there with h2's address sends one ordinary ARP request for a third
machine. --control uses the UDP uplink, for which the kernel ignores that request.
"""

import socket
import struct
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated

FOREIGN_MAC = bytes.fromhex("02aa00000002")


def send_tagged_arp_request():
    frame = (b"\xff" * 6 + FOREIGN_MAC + struct.pack("!HHH", 0x8100, 10, 0x0806)
             + struct.pack("!HHBBH", 1, 0x0800, 6, 4, 1) + FOREIGN_MAC
             + socket.inet_aton("192.0.2.2") + bytes(6) + socket.inet_aton("192.0.2.77"))
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("uplink1", 0))
        sender.send(frame.ljust(64, b"\0"))


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).configure_uplink("udp" if is_control else "af-xdp")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    stream = DatagramStream(1, 2, interval_s=0.01)
    time.sleep(8)
    send_tagged_arp_request()
    time.sleep(15)
    result = stream.finish_stream(drain_s=2)
    is_bug = result["lost"] != 0 or result["max_delay_ms"] > 1000
    print(f"{'BUG' if is_bug else 'OK'}: {result}")
    return int(is_bug)


run_isolated(run_test)
