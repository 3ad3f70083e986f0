#!/usr/bin/env python3
"""`take-over` and `hand-back` must keep the order of a guest's UDP with segmentation offload.

A guest on h1 sends numbered datagrams to h2 as QUIC does, while h1 changes its owner repeatedly.
With --control, the sender uses no offload.
"""

import contextlib
import multiprocessing
import os
import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest, format_network, format_vm
from harness import SetupError, enter_namespace, run_scenario

UDP_SEGMENT = 103
SO_RCVBUFFORCE = 33
SEGMENT_SIZE = 200
SEGMENT_COUNT = 60
DURATION_S = 30
DESTINATION = ("10.0.0.2", 9000)


def open_socket(guest):
    with enter_namespace(guest.name):
        return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)


def send_datagrams(sender, uses_offload, sent_count, stop_event):
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    if uses_offload:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_SIZE)
    while not stop_event.wait(0.001):
        datagrams = [number.to_bytes(4, "big").ljust(SEGMENT_SIZE)
                     for number in range(sent_count.value, sent_count.value + SEGMENT_COUNT)]
        for payload in [b"".join(datagrams)] if uses_offload else datagrams:
            sender.sendto(payload, DESTINATION)
        sent_count.value += SEGMENT_COUNT


def receive_datagrams(receiver, received_count, reordered_count):
    count = highest_number = 0
    with contextlib.suppress(TimeoutError):
        while True:
            number = int.from_bytes(receiver.recv(4), "big")
            count += 1
            if number < highest_number:
                reordered_count.value += 1
            highest_number = max(highest_number, number)
    received_count.value = count


def check_order(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    fleet.apply_entries(format_network(100), *(format_vm(guest.port, guest) for guest in guests))
    host = fleet.hosts[0]
    fleet.adopt_hosts(fleet.hosts[1])
    host.start_daemon()
    guests[0].run_shell(f"ip neighbour add {DESTINATION[0]} lladdr {guests[1].mac} dev eth0")
    sender, receiver = map(open_socket, guests)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    receiver.bind(DESTINATION)
    receiver.settimeout(3)
    sent_count, received_count, reordered_count = (multiprocessing.RawValue("q") for _ in range(3))
    stop_event = multiprocessing.Event()
    processes = [
        multiprocessing.Process(target=receive_datagrams,
                                args=(receiver, received_count, reordered_count)),
        multiprocessing.Process(target=send_datagrams,
                                args=(sender, not is_control, sent_count, stop_event))]
    for process in processes:
        process.start()
    deadline = time.monotonic() + DURATION_S
    change_count = 0
    while reordered_count.value == 0 and time.monotonic() < deadline:
        host.run_adopt(("take-over", "hand-back")[change_count % 2])
        change_count += 1
    stop_event.set()
    for process in processes:
        process.join()
    if received_count.value == 0:
        raise SetupError("no datagram has arrived")
    return reordered_count.value != 0, (
        f"in {change_count} owner changes, {received_count.value} of {sent_count.value} datagrams "
        f"arrived, {reordered_count.value} after a later one")


run_scenario(check_order, AdoptionFleet)
