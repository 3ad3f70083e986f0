#!/usr/bin/env python3
"""An adopted host must deliver a managed peer's VXLAN packets if its uplink has rx-gro-list on.

With --control, the uplink has GRO without rx-gro-list.
"""

import contextlib
import json
import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import SetupError, enter_namespace, run_command, run_scenario

SO_RCVBUFFORCE = 33
UDP_SEGMENT = 103
DATAGRAM_SIZE = 1000
BURST_COUNT = 10
BURST_LENGTH = 20
EXPECTED_COUNT = BURST_COUNT * BURST_LENGTH


def count_datagrams(sender, receiver):
    sender.run_command("ping", "-c", 1, "-W", 5, receiver.ipv4)
    with enter_namespace(sender.name):
        output_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with enter_namespace(receiver.name):
        input_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with output_socket, input_socket:
        input_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
        input_socket.bind(("", 7000))
        output_socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, DATAGRAM_SIZE)
        for _ in range(BURST_COUNT):
            output_socket.sendto(bytes(BURST_LENGTH * DATAGRAM_SIZE), (receiver.ipv4, 7000))
            time.sleep(0.01)
        time.sleep(2)
        datagram_count = 0
        with contextlib.suppress(BlockingIOError):
            while input_socket.recv(DATAGRAM_SIZE):
                datagram_count += 1
        return datagram_count


def check_scenario(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    # The receiver must get single packets, as from a physical link.
    run_command("ethtool", "-K", "h2-eth0", "tx", "off", "tso", "off", "tx-udp-segmentation", "off",
                "tx-udp_tnl-segmentation", "off", "tx-udp_tnl-csum-segmentation", "off")
    receiver.host.run_shell(f"ethtool -K eth0 gro on rx-gro-list {'off' if is_control else 'on'}")
    if (kernel_count := count_datagrams(sender, receiver)) != EXPECTED_COUNT:
        raise SetupError(f"kernel VXLAN delivered {kernel_count} of {EXPECTED_COUNT} datagrams")
    fleet.adopt_hosts(sender.host)
    receiver.host.start_daemon()
    if receiver.host.run_adopt("take-over", check=False).returncode == 3:
        return False, "take-over refuses"
    datagram_count = count_datagrams(sender, receiver)
    link = json.loads(receiver.host.run_shell("ip -json -statistics link show ovsegment0"))[0]
    return datagram_count != EXPECTED_COUNT, (
        f"{datagram_count} of {EXPECTED_COUNT} datagrams arrived, and all under kernel VXLAN; "
        f"ovsegment0 dropped {link['stats64']['tx']['dropped']} packets")


run_scenario(check_scenario, AdoptionFleet)
