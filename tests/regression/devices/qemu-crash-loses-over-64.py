#!/usr/bin/env python3
"""A crash of overlayd must lose at most 64 frames of a QEMU guest (docs/datapath.md).

vm1 runs 8 ping processes. h1's overlayd is killed and started again at once. --control hands it
over instead.
"""

import collections
import signal
import socket
import struct
import threading
import time

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, wait_until
from qemu_vm import QemuVm

ICMP_ECHO_REQUEST = 8
PING_COUNT = 8
MAX_LOST_COUNT = 64


def record_echo_requests(receiver, numbers_by_identifier):
    while True:
        packet = receiver.recv(2048)
        if packet[20] == ICMP_ECHO_REQUEST:
            identifier, number = struct.unpack_from("!HH", packet, 24)
            numbers_by_identifier[identifier].add(number)


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    guest = QemuVm(fleet, 1, 1)
    receiver = open_socket("vm2", socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    numbers_by_identifier = collections.defaultdict(set)
    threading.Thread(target=record_echo_requests, args=(receiver, numbers_by_identifier),
                     daemon=True).start()
    for _ in range(PING_COUNT):
        guest.run_shell("ping -q -i 0.005 10.0.0.2 > /dev/null & true")
    wait_until(lambda: len(numbers_by_identifier) == PING_COUNT, "every ping process sends")
    time.sleep(1)
    if is_control:
        fleet.get_host(1).hand_over()
    else:
        fleet.get_host(1).stop_daemon(signal.SIGKILL)
        fleet.get_host(1).start_daemon()
    time.sleep(4)
    snapshots = [numbers.copy() for numbers in list(numbers_by_identifier.values())]
    lost_count = sum(max(numbers) - min(numbers) + 1 - len(numbers) for numbers in snapshots)
    is_bug = lost_count > MAX_LOST_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: {lost_count} frames were lost, and "
          f"{sum(map(len, snapshots))} arrived")
    return int(is_bug)


run_isolated(run_test)
