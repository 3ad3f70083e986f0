#!/usr/bin/env python3
"""A change to a shorter underlay route must not make the overlay deliver a frame twice.

The route from h1 to h2 alternates between a detour of DETOUR_DELAY seconds and the direct link.
Neither drops or repeats a packet. With --control the route stays on the detour.
With --long-detour the delay is 0.3 s."""
import fcntl
import os
import queue
import struct
import sys
import threading
import time
from pathlib import Path

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario, run_shell

DETOUR_DELAY = 0.3 if "--long-detour" in sys.argv else 0.08
CHANGE_COUNT = 40
FRAME_RATE = 10
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
DETOUR_RULE = "iif r1 to 10.77.2.2 table 5"


def start_detour():
    """Creates routing table 5, whose packets return to the router after DETOUR_DELAY."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"detour", IFF_TUN_NO_PI))
    run_shell("ip link set detour mtu 1600 up")
    run_shell("ip route add default dev detour table 5")
    for device in ("all", "detour"):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packets.put((os.read(descriptor, 2048), time.monotonic() + DETOUR_DELAY))

    def write_packets():
        while True:
            packet, due_time = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()


def test_route_change(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    start_detour()
    stream = UdpFrameStream(
        source, destination, rate=FRAME_RATE, flow_count=1, burst_size=FRAME_RATE // 5
    )
    for index in range(CHANGE_COUNT):
        if index == 0 or not is_control:
            run_shell(f"ip rule add {DETOUR_RULE}")
        time.sleep(0.3)
        # The route changes while a burst is on the detour.
        sent_count = len(stream.send_times)
        while len(stream.send_times) == sent_count:
            time.sleep(0.001)
        if not is_control:
            run_shell(f"ip rule delete {DETOUR_RULE}")
        time.sleep(0.1)
    counts = stream.finish_stream()
    if counts["delivered"] == 0:
        raise SetupError("the detour delivered no frame")
    resent_count = source.host.get_counters().get("resent", 0)
    return counts["repeated"] != 0, f"{counts}, and h1 resent {resent_count}"


run_scenario(test_route_change, CoreFleet)
