#!/usr/bin/env python3
"""Frames from an unmanaged host that fit into the receive socket must not be dropped.

The receiver's overlayd runs for 1 ms in every 31 ms while one guest sends 27,000 frames, which
fill at most 93% of the socket. With --control, it is paused once for the whole transmission.
"""

import os
import signal
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery

FRAME_COUNT = 27000
FRAMES_PER_SECOND = 60000


def send_frames(sender, receiver):
    start_time = time.monotonic()
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number, frame_size=1400)
        if number % 20 == 0:
            time.sleep(max(0, start_time + number / FRAMES_PER_SECOND - time.monotonic()))


def check_delivery(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    host = receiver.host
    fleet.apply_guests(sender, receiver)
    fleet.adopt_hosts(host)
    wait_for_delivery(sender, receiver)
    wait_for_delivery(receiver, sender)
    host.run_shell(f"ip link set {receiver.port} txqueuelen 32767")
    lost_counts = []
    for _ in range(5):
        if (pid := os.fork()) == 0:
            send_frames(sender, receiver)
            os._exit(0)
        while os.waitpid(pid, os.WNOHANG)[0] == 0:
            host.daemon.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            if not is_control:
                host.daemon.send_signal(signal.SIGCONT)
                time.sleep(0.001)
        host.daemon.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        lost_counts.append(FRAME_COUNT - len(set(receiver.read_sequence_numbers())))
    drop_count = host.get_status()["counters"].get("drop_receive_socket", 0)
    return any(lost_counts), f"lost {lost_counts}; drop_receive_socket is {drop_count}"


run_scenario(check_delivery, AdoptionFleet)
