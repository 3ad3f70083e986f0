#!/usr/bin/env python3
"""The division of the receive queue must not drop a sole network's backlog that fits the socket.

h2's overlayd is stopped while 300,000 small frames arrive in runs of 60 segments, which take
25 MB of its socket. With --control, h2 runs the previous release, whose socket has 64 MiB.
"""

import os
import signal
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, open_socket, run_isolated, run_shell

UDP_SEGMENT = 103
FRAME_COUNT = 300_000
SEGMENT_COUNT = 60
SENDER_PORT = 40000
VXLAN_HEADER = bytes.fromhex("0800000000006400")
PACKET = VXLAN_HEADER + bytes.fromhex("020000000002 020000000001 88b6").ljust(60, b"x")


def get_delivered_count():
    return int(run_shell("grep tap2: /proc/net/dev", "h2").split()[2])


def find_lane_port(sniffer):
    """Returns the source port of the first frame that has arrived from h1."""
    while (packet := sniffer.recv(64))[32:35] != VXLAN_HEADER[4:7]:
        pass
    return int.from_bytes(packet[20:22])


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).start_daemon()
    fleet.get_host(2).start_daemon(
        build=(
            os.path.abspath(f"{os.environ['PREVIOUS_RELEASE']}/overlayd")
            if is_control
            else "overlayd"
        )
    )
    for number in (1, 2):
        fleet.attach_guest(number, number)
    sniffer = open_socket("h2", socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    with sniffer:
        lane_port = find_lane_port(sniffer)
    run_shell("ethtool -K uplink2 tx on")
    sender = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind(("", SENDER_PORT))
    # Only an overlayd sends runs, from a lane's port, which it does not share.
    run_shell("nft 'add table ip lane; add chain ip lane output { type filter hook output "
              f"priority 0; }}; add rule ip lane output udp sport {SENDER_PORT} "
              f"udp sport set {lane_port}'", "h1")
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(PACKET))
    initial_count = get_delivered_count()
    fleet.get_host("h2").daemon.send_signal(signal.SIGSTOP)
    for _ in range(FRAME_COUNT // SEGMENT_COUNT):
        sender.sendto(PACKET * SEGMENT_COUNT, ("192.0.2.2", 4789))
    fleet.get_host("h2").daemon.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 20
    while (count := get_delivered_count() - initial_count) < FRAME_COUNT:
        if time.monotonic() > deadline:
            print(
                f"BUG: {count} of {FRAME_COUNT} frames arrived: {fleet.get_host(2).get_counters()}"
            )
            return 1
        time.sleep(0.1)
    print("OK: every frame arrived")
    return 0


run_isolated(run_test)
