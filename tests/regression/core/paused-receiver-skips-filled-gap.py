#!/usr/bin/env python3
"""A receiver that was paused must not skip a gap whose frames wait in its own socket.

The underlay drops every hundredth original from h1 to h2 and no retransmission, at a round trip of
100 ms. h2's overlayd is stopped for 700 ms. With --control, it is stopped for 200 ms."""
import fcntl
import os
import queue
import signal
import struct
import threading
import time
from pathlib import Path

from fleet import Stream, run_command, run_test

REPLY_DELAY = 0.1
PAUSE_COUNT = 4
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


def test_pause(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_host()), fleet.add_vm(fleet.add_host())
    fleet.start_fleet("switched")
    delay_replies()
    stream = Stream(source, destination, rate=2000, flow_count=1, burst_size=4)
    time.sleep(2)
    for _ in range(PAUSE_COUNT):
        fleet.set_underlay_rules(f"{ORIGINAL_MATCH} numgen inc mod 100 0 drop")
        time.sleep(0.3)
        destination.host.process.send_signal(signal.SIGSTOP)
        resume_time = time.monotonic() + (0.2 if is_control else 0.7)
        fleet.set_underlay_rules()
        time.sleep(max(0, resume_time - time.monotonic()))
        destination.host.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
    counts = stream.finish_stream()
    return counts["lost"] != 0, f"{counts}, and h2 has {destination.host.get_counters()}"


run_test(test_pause)
