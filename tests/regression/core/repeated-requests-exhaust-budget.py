#!/usr/bin/env python3
"""One lossy pair must not use up the retransmissions that another pair needs.

h1 sends 10,000 frames/s to h2 at a round trip of 200 ms, and the underlay drops every tenth
original but no retransmission. Another tenant's path from h1 to h3 drops every hundredth original.
With --control, h2's guest also sends a few frames to h1, so that h2 knows the round trip."""
import fcntl
import os
import queue
import struct
import threading
import time
from pathlib import Path

from fleet import Stream, run_command, run_test

REPLY_DELAY = 0.2
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
# A tenant packet in Geneve, without the flag of a retransmission.
ORIGINAL_MATCH = "udp dport 6081 @th,96,24 != 0xffffff @th,74,1 0"


def delay_replies():
    """Delays the packets from h2 to h1 by REPLY_DELAY."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN_NO_PI))
    run_command("ip link set delay mtu 1600 txqueuelen 20000 up")
    run_command("ip route add default dev delay table 5")
    run_command("ip rule add iif r2 to 10.77.1.2 table 5")
    for device in ("all", "delay"):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packets.put((os.read(descriptor, 2048), time.monotonic() + REPLY_DELAY))

    def write_packets():
        while True:
            packet, due_time = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()


def test_budget(fleet, is_control):
    hosts = [fleet.add_host() for _ in range(3)]
    source, destination = fleet.add_vm(hosts[0]), fleet.add_vm(hosts[1])
    other_vms = fleet.add_vm(hosts[0], "other"), fleet.add_vm(hosts[2], "other")
    fleet.start_fleet("switched")
    delay_replies()
    streams = [
        Stream(source, destination, rate=10000, flow_count=32, burst_size=20),
        Stream(*other_vms, rate=1000, flow_count=1, burst_size=5),
    ]
    if is_control:
        streams.append(Stream(destination, source, rate=50))
    time.sleep(3)
    fleet.set_underlay_rules(
        f"ip daddr {hosts[1].address} {ORIGINAL_MATCH} numgen inc mod 10 0 drop",
        f"ip daddr {hosts[2].address} {ORIGINAL_MATCH} numgen inc mod 100 0 drop",
    )
    time.sleep(10)
    fleet.set_underlay_rules()
    lost_counts = [stream.finish_stream()["lost"] for stream in streams]
    return any(lost_counts), (
        f"h2 missed {lost_counts[0]} frames and h3 {lost_counts[1]}; h1 resent "
        f"{hosts[0].get_counters().get('resent', 0)}, and h2 discarded "
        f"{hosts[1].get_counters().get('duplicates', 0)} duplicates"
    )


run_test(test_budget)
