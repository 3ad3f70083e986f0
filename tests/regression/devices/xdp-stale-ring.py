#!/usr/bin/env python3
"""Packets left in the AF_XDP ring of a bond member that went down must not be sent at its return.

h1 runs in QEMU on an active-backup bond whose primary member is set down for 10 s. vm1 sends one
ICMP flow. Loss during the failover is accepted. --control changes the active member and changes it
back, with both links up.
"""

import socket
import struct
import threading
import time

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, open_socket, run_isolated, wait_until
from qemu_host import QemuHost, download_kernel

ICMP_ECHO_REQUEST = 8


def record_echo_requests(receiver, numbers):
    while True:
        packet = receiver.recv(2048)
        if packet[20] == ICMP_ECHO_REQUEST:
            numbers.append(struct.unpack_from("!H", packet, 26)[0])


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).configure_uplink("af-xdp", "busy_poll_us = 0", device="bond0")
    host = QemuHost(fleet, "mode active-backup miimon 100")
    host.run_shell("ip link set bond0 type bond primary eth1")
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(2, 2)
    host.start_overlayd()
    numbers = []
    receiver = open_socket("vm2", socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    threading.Thread(target=record_echo_requests, args=(receiver, numbers), daemon=True).start()
    host.run_shell("ip netns exec vm1 ping -q -i 0.01 -w 60 10.0.0.2 > /dev/null & true")
    wait_until(lambda: len(numbers) > 100, "100 echo requests have arrived")
    for _ in range(2):
        host.run_shell("ip link set bond0 type bond primary eth2" if is_control
                       else "ip link set eth1 down")
        time.sleep(5)
        arrival_count = len(numbers)
        time.sleep(5)
        if len(numbers) == arrival_count:
            raise SetupError("no frame arrives through the backup member")
        host.run_shell("ip link set bond0 type bond primary eth1" if is_control
                       else "ip link set eth1 up")
        time.sleep(3.4)
    seen_numbers, late_numbers, highest_number = set(), [], 0
    for number in numbers:
        if number < highest_number and number not in seen_numbers:
            late_numbers.append((number, highest_number))
        highest_number = max(highest_number, number)
        seen_numbers.add(number)
    repeated_count = len(numbers) - len(seen_numbers)
    summary = (f"{len(numbers)} frames arrived, {len(late_numbers)} out of order, "
               f"{repeated_count} repeated")
    if late_numbers:
        summary += "; number {} came after number {}".format(*late_numbers[0])
    print(f"{'BUG' if late_numbers or repeated_count else 'OK'}: {summary}")
    return int(bool(late_numbers or repeated_count))


run_isolated(run_test, download_kernel)
