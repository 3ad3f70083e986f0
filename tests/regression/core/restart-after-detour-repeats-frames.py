#!/usr/bin/env python3
"""A receiver that restarts while late originals are in flight must not deliver them again.

The route from h1 to h2 returns from a detour of DETOUR_DELAY seconds to the direct link, and h2
requests the frames that are still on the detour. h2 is then restarted with SIGTERM. No packet is
dropped or repeated by the underlay. With --control, h2 gets a handover instead."""
import fcntl
import os
import queue
import signal
import struct
import threading
import time
from pathlib import Path

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario, run_shell

DETOUR_DELAY = 0.6
CHANGE_COUNT = 3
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


def test_restart(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    start_detour()
    stream = UdpFrameStream(source, destination, rate=200, flow_count=1)
    time.sleep(1)
    for _ in range(CHANGE_COUNT):
        run_shell(f"ip rule add {DETOUR_RULE}")
        time.sleep(2.5)
        run_shell(f"ip rule delete {DETOUR_RULE}")
        time.sleep(0.05)
        if is_control:
            destination.host.attempt_handover(timeout_s=40)
        else:
            destination.host.stop_daemon(signal.SIGTERM, timeout_s=20)
            destination.host.start_daemon()
        time.sleep(2)
    counts = stream.finish_stream()
    if counts["delivered"] == 0:
        raise SetupError("the detour delivered no frame")
    resent_count = source.host.get_counters().get("resent", 0)
    return counts["repeated"] != 0, f"{counts}, and h1 resent {resent_count}"


run_scenario(test_restart, CoreFleet)
