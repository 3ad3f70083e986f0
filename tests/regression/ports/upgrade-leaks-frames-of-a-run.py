#!/usr/bin/env python3
"""While a host is upgraded from release 0.4.0, no guest may receive another tenant's frames.

h1 runs release 0.4.0 throughout, and h2 hands over from it to this release. h2's uplink has GRO, as
a NIC has. vm1 (network a) sends vm2 UDP frames whose IP length exceeds the frame by one tunnel
packet, and whose checksum field has only the pseudo-header's sum. vm3 (network b) sends vm4
ordinary frames with a marker. With --control, h2 has this release from the start, and hands over to
it again.
"""

import os
import struct
import threading
import time
from pathlib import Path

from harness import SetupError, VirtioDriver, make_mac, run_command, run_scenario
from harness.port_guest import build_udp_packet, compute_checksum
from ports_setup import PortFleet, format_vm

MARKER = b"payload of network b"
IP_SIZE = 200
TUNNEL_PACKET_SIZE = 8 + 14 + IP_SIZE
IP_OPTIONS = b"\x01" * 40
FLOW_COUNT = 61
BURST_SIZE = 8
INTERRUPT_MODERATION_NS = 300_000
ROUND_COUNT = 8


def build_overlong_frame(source_port):
    addresses = bytes([10, 0, 0, 1, 10, 0, 0, 2])
    ip_size = IP_SIZE + TUNNEL_PACKET_SIZE
    udp_size = ip_size - 20 - len(IP_OPTIONS)
    ip_header = struct.pack("!BBHHHBBH", 0x4F, 0, ip_size, 0, 0x4000, 64, 17, 0) + addresses
    partial_checksum = compute_checksum(addresses + struct.pack("!HH", 17, udp_size)) ^ 0xFFFF
    packet = ip_header + IP_OPTIONS + struct.pack("!HHHH", source_port, 9, udp_size,
                                                  partial_checksum)
    return make_mac(2) + make_mac(1) + b"\x08\x00" + packet.ljust(IP_SIZE, b"\0")


def build_marked_frame(number):
    return make_mac(4) + make_mac(3) + build_udp_packet(
        bytes([10, 0, 0, 3]), bytes([10, 0, 0, 4]), 2000 + number % FLOW_COUNT,
        MARKER + struct.pack("!I", number), IP_SIZE)


def run_test(fleet, is_control):
    previous_release = Path(os.environ.get(
        "PREVIOUS_RELEASE", "build/previous-release/bin")).resolve()
    first, second = fleet.create_port_hosts(2)
    # A veth device runs GRO only on packets whose sender has no segmentation offload.
    fleet.underlay.run_shell("ethtool -K h2-eth0 tx off; "
                             "tc qdisc add dev h2-eth0 root pfifo limit 10000")
    run_command("ip", "netns", "exec", "h2", "sh", "-ec", "ethtool -K eth0 gro on; "
                f"echo {INTERRUPT_MODERATION_NS} > /sys/class/net/eth0/gro_flush_timeout")
    fleet.declare_vms(
        [format_vm(1, 1),
         format_vm(2, 2),
         format_vm(3, 1, "b"),
         format_vm(4, 2, "b")])
    old_options = {} if is_control else {"bin_directory": previous_release}
    first.start_daemon(bin_directory=previous_release)
    second.start_daemon(**old_options)
    drivers = {number: VirtioDriver(1024).connect_backend(host.get_socket_path(f"vm{number}"))
               for number, host in ((1, first), (2, second), (3, first), (4, second))}
    leaked_frames, delivered_frames = [], set()
    overlong_frames = [build_overlong_frame(1000 + index) for index in range(FLOW_COUNT)]
    sent_count, is_sending = 0, True

    def exchange_frames():
        nonlocal sent_count
        while True:
            if is_sending and min(drivers[number].count_free_buffers()
                                  for number in (1, 3)) >= BURST_SIZE:
                for number in range(sent_count, sent_count + BURST_SIZE):
                    drivers[1].queue_frame(overlong_frames[number % FLOW_COUNT])
                    drivers[3].queue_frame(build_marked_frame(number))
                drivers[1].flush_frames()
                drivers[3].flush_frames()
                sent_count += BURST_SIZE
            time.sleep(0.001)
            leaked_frames.extend(frame for frame in drivers[2].receive_frames() if MARKER in frame)
            delivered_frames.update(drivers[4].receive_frames())

    threading.Thread(target=exchange_frames, daemon=True).start()
    for index in range(ROUND_COUNT):
        if index > 0:
            second.hand_over(**old_options)
        time.sleep(1.5)
        second.hand_over()
        time.sleep(1.5)
        if leaked_frames:
            break
    is_sending = False
    time.sleep(1)
    if not delivered_frames:
        raise SetupError("vm3 does not reach vm4")
    if leaked_frames:
        print("vm2 has received", leaked_frames[0].hex())
    return (bool(leaked_frames),
            f"vm2 of network a has received {len(leaked_frames)} frames with the headers and "
            f"payload of network b, in {index + 1} upgrade(s); vm4 lacks "
            f"{sent_count - len(delivered_frames)} of {sent_count} frames")


run_scenario(run_test, PortFleet)
