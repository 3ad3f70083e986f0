#!/usr/bin/env python3
"""A move must carry all frames that a `tap` guest sent before it left its old host.

h1's overlayd is paused for under a second. Meanwhile vm1 sends 8,000 datagrams, which fit its TAP
device's queue of 8,192, and then sends its next one from h2. --control sends 3,000.
"""

import contextlib
import signal
import socket
import struct
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

ETHER_TYPE = 0x88B6
LINK_HEADER = bytes.fromhex((format_mac(2) + format_mac(1)).replace(":", "") + f"{ETHER_TYPE:x}")


def open_packet_socket(namespace, device):
    packet_socket = open_socket(namespace, socket.AF_PACKET, socket.SOCK_RAW)
    packet_socket.bind((device, ETHER_TYPE))
    return packet_socket


def run_test(is_control):
    frame_count = 3000 if is_control else 8000
    fleet = DeviceFleet(3, [format_vm(1, 1), format_vm(2, 3)])
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 3)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1; ip address flush dev eth0", "vm1")
    fleet.run_overlayctl_line("vm move vm1 h2 --wait")
    receiver = open_packet_socket("vm2", "eth0")
    old_sender, new_sender = open_packet_socket("vm1", "eth0"), open_packet_socket("h2", "tap1")
    fleet.get_host("h1").daemon.send_signal(signal.SIGSTOP)
    for number in range(frame_count + 1):
        sender = old_sender if number < frame_count else new_sender
        sender.send((LINK_HEADER + struct.pack("!I", number)).ljust(60, b"\0"))
    time.sleep(0.2)
    fleet.get_host("h1").daemon.send_signal(signal.SIGCONT)
    time.sleep(6)
    numbers = []
    with contextlib.suppress(BlockingIOError):
        while True:
            numbers += struct.unpack_from("!I", receiver.recv(2048, socket.MSG_DONTWAIT), 14)
    is_bug = numbers != list(range(frame_count + 1))
    print(f"{'BUG' if is_bug else 'OK'}: {len(numbers)} of {frame_count + 1} frames arrived, "
          f"{'in' if numbers == sorted(numbers) else 'out of'} order; h1's counters: "
          f"{fleet.get_host(1).get_counters()}")
    return int(is_bug)


run_isolated(run_test)
