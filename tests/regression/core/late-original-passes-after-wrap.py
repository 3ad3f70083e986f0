#!/usr/bin/env python3
"""A late original must be discarded, also if its sequence number has become the next one again.

The underlay delays 20 frames by 1.5 s, and h2 gets their retransmissions. The guest stops once it
has sent 8,191 frames in all. With --control, it stops after 8,000."""
import contextlib
import fcntl
import os
import queue
import struct
import threading
import time
from pathlib import Path

from core_setup import CoreFleet
from harness import SetupError, run_scenario, run_shell

DETOUR_DELAY = 1.5
DELAYED_COUNT = 20
ROUND_COUNT = 3
FRAME_RATE = 10000
TAG = b"WRAP"
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
# Marks the large tenant packets in Geneve that lack the critical option of a retransmission.
RULESET = """table ip underlay { chain select { type filter hook prerouting priority -150;
iif r1 udp dport 6081 udp length > 400 @th,96,24 != 0xffffff @th,73,1 0 meta mark set 1
}
}
"""


def start_detour():
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"detour", IFF_TUN_NO_PI))
    run_shell("ip link set detour mtu 1600 up")
    run_shell("ip route add default dev detour table 5")
    run_shell("ip rule add fwmark 1 table 5")
    run_shell("nft -f -", input_text=RULESET)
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


def test_wrap(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    start_detour()
    sender, receiver = source.open_socket(0), destination.open_socket()
    round_size, sent_count = 8000 if is_control else 8191, 0
    for round_index in range(ROUND_COUNT + 1):
        start_time = time.monotonic()
        for index in range(round_size):
            # The first round only lets the lane settle on its path.
            ip_size = 500 if round_index != 0 and index < DELAYED_COUNT else 100
            payload = TAG + struct.pack("!I", sent_count)
            sender.send(source.build_udp_frame(destination, 1000, payload, ip_size))
            sent_count += 1
            if index % 20 == 0:
                time.sleep(max(0, start_time + index / FRAME_RATE - time.monotonic()))
        time.sleep(max(0, start_time + DETOUR_DELAY + 0.3 - time.monotonic()))
    numbers = []
    receiver.settimeout(1)
    with contextlib.suppress(TimeoutError):
        while True:
            if (frame := receiver.recv(2048))[42:46] == TAG:
                numbers.append(frame[46:50])
    if not source.host.get_counters().get("resent"):
        raise SetupError("the detour caused no retransmission")
    repeated_count = len(numbers) - len(set(numbers))
    return repeated_count != 0, f"{repeated_count} of {sent_count} frames arrived twice"


run_scenario(test_wrap, CoreFleet)
