#!/usr/bin/env python3
"""DG6: a multicast fragment that a TAP port holds must count as received once, when it is written.

vm1 sends the first fragments of 100 datagrams, and then their last ones. --control does not pause.
"""

import socket
import struct

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, wait_until

DATAGRAM_COUNT = 100
MORE_FRAGMENTS = 0x2000
PAYLOAD_SIZE = 80
ETHERNET_HEADER = bytes.fromhex("01005e010203 020000000001 0800")


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1), format_vm(2, 1)])
    fleet.start_hosts()
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW, 0)
    sender.bind(("tap1", 0))

    def send_packet(number, fragment_field):
        header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + PAYLOAD_SIZE, number, fragment_field,
                             64, 17, 0, 10, 0, 0, 1, 224, 1, 2, 3)
        return sender.send(ETHERNET_HEADER + header + bytes(PAYLOAD_SIZE))

    def get_port():
        return next(
            port for port in fleet.get_host(1).get_status()["ports"] if "vm2" in port.values()
        )

    for number in range(DATAGRAM_COUNT):
        send_packet(number, MORE_FRAGMENTS)
    frame_size = send_packet(DATAGRAM_COUNT, 0)
    early_count = 1
    if not is_control:
        wait_until(lambda: get_port()["received_frames"] > 0, "vm2 has the whole datagram")
        early_count = get_port()["received_frames"]
    for number in range(DATAGRAM_COUNT):
        send_packet(number, PAYLOAD_SIZE // 8)
    frame_count = 2 * DATAGRAM_COUNT + 1
    wait_until(lambda: get_port()["received_frames"] >= frame_count, "vm2 has all fragments")
    port = get_port()
    counts = (early_count, port["received_frames"], port["received_bytes"], port["received_drops"])
    is_bug = counts != (1, frame_count, frame_count * frame_size, 0)
    print(f"{'BUG' if is_bug else 'OK'}: frames while held, frames, bytes and drops: {counts}")
    return int(is_bug)


run_isolated(run_test)
