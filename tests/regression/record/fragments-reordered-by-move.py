#!/usr/bin/env -S python3 -B
"""A live move between the fragments of a datagram must keep the order of the datagram's flow.

The guest sends the first fragment of a datagram, migrates, and sends the last fragment and the
flow's next datagram. It does so for 16 flows. With --restart, its overlayd is restarted instead.
With --control, both fragments follow the migration.
"""

import struct
import sys
import time

from harness import SetupError, run_isolated
from record_setup import Cluster
from recorded_traffic import LABEL, MAGIC, Guest

FLOW_COUNT = 16
MORE_FRAGMENTS = 0x2000
FRAGMENT_SIZE = 200
FIRST_FRAGMENT, LAST_FRAGMENT, NEXT_DATAGRAM = range(3)


def send_part(source, destination, flow, part):
    fragment_field = (MORE_FRAGMENTS, FRAGMENT_SIZE // 8, 0)[part]
    identification = 2 * flow + (part == NEXT_DATAGRAM)
    header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 20 + FRAGMENT_SIZE, identification,
                         fragment_field, 64, 17, 0, source.ip, destination.ip)
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    udp_size = FRAGMENT_SIZE * (2 if part == FIRST_FRAGMENT else 1)
    udp_header = struct.pack("!HHHH", 20000 + flow, 9, udp_size, 0)
    payload = (bytes(8) if part == LAST_FRAGMENT else udp_header) + LABEL.pack(
        MAGIC, 3 * flow + part)
    with source.io_lock:
        source.device.try_send_frame(
            destination.mac
            + source.mac
            + b"\x08\x00"
            + header[:10]
            + checksum.to_bytes(2, "big")
            + header[12:]
            + payload.ljust(FRAGMENT_SIZE, b"\0")
        )


def main():
    is_control = "--control" in sys.argv
    source, destination = Guest("source", "red", 1, "h0"), Guest("destination", "red", 2, "h2")
    cluster = Cluster(3, {"red": "vni = 100"}, [source, destination], replica_count=1,
                      paths=[{"delay_us": 2000}]).start()
    for flow in range(0 if is_control else FLOW_COUNT):
        send_part(source, destination, flow, FIRST_FRAGMENT)
    time.sleep(0.2)
    if "--restart" in sys.argv:
        cluster.kill_node("h0")
    else:
        cluster.check_ctl("vm", "move", "source", "h1", "--wait")
        source.pause()
    for flow in range(FLOW_COUNT):
        for part in range(FIRST_FRAGMENT if is_control else LAST_FRAGMENT, NEXT_DATAGRAM + 1):
            send_part(source, destination, flow, part)
    if "--restart" in sys.argv:
        cluster.start_node("h0")
    else:
        source.resume("h1")
    time.sleep(2)
    numbers = [delivery.number for delivery in cluster.traffic.deliveries]
    if sorted(numbers) != list(range(3 * FLOW_COUNT)):
        raise SetupError(f"expected each of {3 * FLOW_COUNT} frames once, got {numbers}")
    reordered_count = sum(
        numbers.index(3 * flow + NEXT_DATAGRAM) < numbers.index(3 * flow + LAST_FRAGMENT)
        for flow in range(FLOW_COUNT))
    print(f"{'FAILED' if reordered_count else 'PASSED'}: in {reordered_count} of {FLOW_COUNT} "
          "flows the next datagram overtook the last fragment")
    return int(bool(reordered_count))


run_isolated(main)
