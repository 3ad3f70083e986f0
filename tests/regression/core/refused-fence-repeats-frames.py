#!/usr/bin/env python3
"""The end of a brief detour must not repeat frames between two managed hosts.

The route from h1 to h2 takes a detour with a delay of DETOUR_DELAY seconds for DETOUR_DURATION
seconds. The underlay drops and repeats no packet. With --control, the guest sends 200 frames/s
instead of 5,000, so that one retransmission request covers the gap."""
import fcntl
import os
import queue
import struct
import threading
import time
from pathlib import Path

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario, run_shell

DIRECT_DELAY = 0.001
DETOUR_DELAY = 0.5
DETOUR_DURATION = 0.3
DETOUR_COUNT = 5
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


def start_delay_line(name, table, delay):
    """Creates the routing table `table`, whose packets return to the router after `delay`."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    run_shell(f"ip link set {name} mtu 1600 txqueuelen 20000 up")
    run_shell(f"ip route add default dev {name} table {table}")
    for device in ("all", name):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packets.put((os.read(descriptor, 2048), time.monotonic() + delay))

    def write_packets():
        while True:
            packet, due_time = packets.get()
            if due_time > time.monotonic():
                time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()


def test_detour(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    start_delay_line("detour", 5, DETOUR_DELAY)
    start_delay_line("reply", 6, DIRECT_DELAY)
    run_shell("ip rule add iif r2 to 10.77.1.2 table 6")
    rate, burst_size = (200, 1) if is_control else (5000, 10)
    stream = UdpFrameStream(source, destination, rate=rate, flow_count=1, burst_size=burst_size)
    time.sleep(1)
    for _ in range(DETOUR_COUNT):
        run_shell("ip rule add iif r1 to 10.77.2.2 table 5")
        time.sleep(DETOUR_DURATION)
        run_shell("ip rule delete iif r1 to 10.77.2.2 table 5")
        time.sleep(1.2)
    counts = stream.finish_stream()
    resent_count = source.host.get_counters().get("resent", 0)
    if resent_count == 0:
        raise SetupError("the detours caused no retransmission")
    return counts["repeated"] + counts["reordered"] != 0, f"{counts}, and h1 resent {resent_count}"


run_scenario(test_detour, CoreFleet)
