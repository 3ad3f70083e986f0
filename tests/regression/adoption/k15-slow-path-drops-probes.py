#!/usr/bin/env python3
"""K15: `take-over` must keep the order of flows if a slow path drops the TCP probes.

Packets from h1 to h2 with an odd source port take a path of 60 ms, which drops TCP. A guest on h1
sends 32 UDP flows while h1 is adopted. With --control, the slow path carries TCP too.
--delay-ms=N replaces its delay.
"""

import os
import socket
import struct
import sys
import threading
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, parse_mac, run_scenario, wait_for_delivery
from delay_line import DelayLine, get_protocol, get_source_port

FLOW_COUNT = 32
SLOW_PATH_DELAY_S = next((int(argument.split("=")[1]) / 1000 for argument in sys.argv
                          if argument.startswith("--delay-ms=")), 0.06)


def build_frame(sender, receiver, flow_index, number):
    return (parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x08\x00"
            + struct.pack("!BBHHHBBH8B", 0x45, 0, 46, 0, 0x4000, 64, 17, 0x26BD,
                          10, 0, 0, 1, 10, 0, 0, 2)
            + struct.pack("!HHHHI14x", 20000 + flow_index, 9, 26, 0, number))


def check_order(fleet, is_control):
    def get_delay_s(packet):
        if get_protocol(packet) == socket.IPPROTO_ICMP or get_source_port(packet) % 2 == 0:
            return 0
        is_dropped = get_protocol(packet) == socket.IPPROTO_TCP and not is_control
        return None if is_dropped else SLOW_PATH_DELAY_S

    def send_flows():
        number = 0
        while not stop_event.wait(0.015):
            for flow_index in range(FLOW_COUNT):
                os.write(sender.descriptor, build_frame(sender, receiver, flow_index, number))
            number += 1
            frames.extend(receiver.read_frames())

    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    # Its frames get 250 ms, and the kernel may hash them to the slow path.
    wait_for_delivery(sender, receiver)
    DelayLine(sender.host, receiver.host, get_delay_s)
    sender.host.start_daemon()
    frames, stop_event = [], threading.Event()
    thread = threading.Thread(target=send_flows, daemon=True)
    thread.start()
    time.sleep(0.5)
    sender.host.run_adopt("take-over")
    time.sleep(1)
    stop_event.set()
    thread.join()
    highest_numbers, reordered_count = {}, 0
    for frame in frames:
        if frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_UDP:
            port, number = struct.unpack_from("!H6xI", frame, 34)
            reordered_count += number < highest_numbers.get(port, 0)
            highest_numbers[port] = max(number, highest_numbers.get(port, 0))
    if len(highest_numbers) != FLOW_COUNT:
        raise SetupError(f"{len(highest_numbers)} flows arrived, expected {FLOW_COUNT}")
    return reordered_count != 0, f"{reordered_count} of {len(frames)} frames were reordered"


run_scenario(check_order, AdoptionFleet)
