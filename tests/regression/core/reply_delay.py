"""Gives the pair h1 and h2 of a Fleet a long round trip."""
import fcntl
import os
import queue
import struct
import threading
import time
from pathlib import Path

from harness import run_shell

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
# A tenant packet in Geneve, without the critical option of a retransmission.
ORIGINAL_MATCH = "udp dport 6081 @th,96,24 != 0xffffff @th,73,1 0"


def delay_replies(delay, mtu=1600):
    """Delays the packets from h2 to h1 by delay seconds."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN_NO_PI))
    run_shell(f"ip link set delay mtu {mtu} txqueuelen 20000 up")
    run_shell("ip route add default dev delay table 5")
    run_shell("ip rule add iif r2 to 10.77.1.2 table 5")
    for device in ("all", "delay"):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    packets = queue.SimpleQueue()

    def read_packets():
        while True:
            packets.put((os.read(descriptor, mtu), time.monotonic() + delay))

    def write_packets():
        while True:
            packet, due_time = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()
