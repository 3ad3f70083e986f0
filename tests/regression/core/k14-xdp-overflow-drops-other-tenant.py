#!/usr/bin/env python3
"""K14: a flood that overflows an AF_XDP uplink must not cost another tenant frames.

Guests on h3 to h18 flood a VM on h2, which has one worker, while another tenant sends from h1 to
h2. Not every flood causes loss, so it is repeated. With --control, each of those guests sends only
1,000 frames/s. h2 shares one CPU with some of the guests, so that it is too slow on any machine.
"""
import contextlib
import os
import random
import socket
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario, run_shell

FLOOD_HOST_COUNT = 16
CPU_SHARING_GUEST_COUNT = 6
FLOOD_DURATION_S = 5
MAX_FLOOD_COUNT = 8
IP_SIZE = 1400
XDP_SETTINGS = 'type = "af-xdp"\ninterface = "eth0"\nprefix_length = 24\ngateway = "10.77.2.1"'


def start_flood(source, destination, is_control):
    """Returns the process ID of a child that sends from `source`."""
    if (pid := os.fork()) != 0:
        return pid
    connection = source.open_socket(0)
    frame = source.build_udp_frame(destination, 1000, b"", IP_SIZE)
    deadline = time.monotonic() + FLOOD_DURATION_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            connection.send(frame, socket.MSG_DONTWAIT)
        if is_control:
            time.sleep(0.001)
    os._exit(0)


def test_flood(fleet, is_control):
    source = fleet.add_vm(fleet.add_next_host(), "quiet")
    destination = fleet.add_vm(fleet.add_next_host("workers = 1", XDP_SETTINGS), "quiet")
    flood_destination = fleet.add_vm(destination.host, "noisy")
    flood_sources = [fleet.add_vm(fleet.add_next_host(), "noisy") for _ in range(FLOOD_HOST_COUNT)]
    run_shell("ethtool -K r2 tx off")
    fleet.start_fleet("switched", has_loss_repair=True)
    shared_cpus = {random.choice(sorted(os.sched_getaffinity(0)))}
    for thread_id in os.listdir(f"/proc/{destination.host.daemon.pid}/task"):
        os.sched_setaffinity(int(thread_id), shared_cpus)
    for _ in range(MAX_FLOOD_COUNT):
        stream = UdpFrameStream(source, destination, rate=5000, burst_size=5)
        time.sleep(1)
        pids = [start_flood(vm, flood_destination, is_control) for vm in flood_sources]
        for pid in pids[:CPU_SHARING_GUEST_COUNT]:
            os.sched_setaffinity(pid, shared_cpus)
        for pid in pids:
            os.waitpid(pid, 0)
        counts = stream.finish_stream(7)
        if counts["lost"] > 0:
            break
    drops = {name: count for name, count in destination.host.get_counters().items()
             if name.startswith("drop_")}
    return counts["lost"] > 0, f"the other tenant had {counts}; h2 has {drops}"


run_scenario(test_flood, CoreFleet)
