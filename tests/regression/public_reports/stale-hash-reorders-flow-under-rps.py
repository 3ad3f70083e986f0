#!/usr/bin/env python3
"""A guest behind a veth pair spreads its flows over its CPUs with receive packet steering. One IPv4
TCP flow with small and large segments must arrive in order. Each underlay link is steered to one
CPU, which keeps it FIFO and gives each packet a hash of its outer headers, as a NIC does.

It needs two CPUs. --control steers all of the guest's flows to one CPU.
"""

import os
import socket
import struct
import time

from harness import SO_RCVBUFFORCE, Fleet, LinuxGuest, TapGuest, run_command, run_scenario
from report_setup import build_segment, count_late_numbers, read_datagrams, require_condition

FLOW_COUNT, SEGMENT_COUNT, FIRST_PORT = 16, 200, 40000
ETHER_TYPE_IPV4 = 0x0800


def set_receive_cpus(guest, cpus):
    digits = f"{sum(1 << cpu for cpu in cpus):x}"[::-1]
    mask = ",".join(digits[index:index + 8] for index in range(0, len(digits), 8))[::-1]
    run_command(
        "ip", "netns", "exec", guest.name, "sh", "-ec",
        f"for path in /sys/class/net/nic1/queues/rx-*/rps_cpus; do echo {mask} > $path; done")


def count_late_segments(sender, receiver, capture):
    late_count = 0
    for source_port in range(FIRST_PORT, FIRST_PORT + FLOW_COUNT):
        frames = [build_segment(sender, receiver, False, source_port, number)
                  for number in range(SEGMENT_COUNT)]
        for number, frame in enumerate(frames):
            os.write(sender.descriptor, frame)
            if number % 2:
                time.sleep(0.001)
        time.sleep(0.1)
        trailers = [struct.unpack("!HH", frame[-4:]) for frame in read_datagrams(capture)]
        numbers = [number for port, number in trailers if port == source_port]
        require_condition(numbers, f"no segment from port {source_port} has arrived")
        late_count += count_late_numbers(numbers)
    return late_count


def run_trial(fleet, is_control):
    cpus = sorted(os.sched_getaffinity(0))[:4]
    require_condition(len(cpus) >= 2, "the process has only one CPU")
    sender_host, receiver_host = fleet.create_hosts(2)
    sender, receiver = TapGuest(sender_host), LinuxGuest(receiver_host)
    fleet.underlay.set_receive_cpu(f"{sender_host.name}-eth0", cpus[0])
    receiver_host.set_receive_cpu("eth0", cpus[0])
    set_receive_cpus(receiver, cpus[:1] if is_control else cpus)
    with receiver.enter_namespace():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        capture.bind(("eth0", ETHER_TYPE_IPV4))
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    capture.setblocking(False)
    receiver.announce_address()
    require_condition(count_late_segments(sender, receiver, capture) == 0,
                      "kernel VXLAN reorders the flows")
    fleet.apply_inventory()
    fleet.adopt_hosts()
    time.sleep(2)
    late_count = count_late_segments(sender, receiver, capture)
    return late_count > 0, (
        f"after the take-over {late_count} of {FLOW_COUNT * SEGMENT_COUNT} segments "
        "arrived behind a "
        "later one of their flow, and 0 before")


run_scenario(run_trial, Fleet, timeout_s=110)
