#!/usr/bin/env python3
"""Frames that wait for a dead host make a handover pause long enough to lose other tenants' frames.

h1 has 8 workers with hold_capacity_mib = 64. Its 8 guests send to a VM on h3, which is down.
With --control they send nothing. h1 is handed over while another tenant sends from a TAP port on
h1 to h2.
"""
import os
import signal
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, VhostGuest, make_vm

WORKER_COUNT = 8
FRAMES_PER_SECOND = 0 if IS_CONTROL else 100_000
MAX_SEND_DURATION_S = 60


def send_frames(guests):
    for guest in guests:
        for _ in range(guest.ring_size):
            guest.queue_frame((make_mac(3) + guest.mac + b"\x88\xb5").ljust(64, b"\0"))
        guest.positions[1] = 0
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < MAX_SEND_DURATION_S:
        for guest in guests:
            due_count = int(elapsed_s * FRAMES_PER_SECOND) - guest.positions[1]
            guest.flush_frames(min(due_count, guest.count_free_buffers()))
        time.sleep(0.005)


def test_handover(fleet):
    fleet.start_control_plane()
    numbers = range(100, 100 + WORKER_COUNT)
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(3, 3, "other")]
    vms += [make_vm(number, 1, "other", "vhost-user") for number in numbers]
    fleet.apply_inventory(3, [{"name": "quiet", "vni": 1}, {"name": "other", "vni": 2}], vms)
    host = fleet.start_host(1, f"workers = {WORKER_COUNT}\nhold_capacity_mib = 64")
    fleet.start_host(2)
    guests = [
        VhostGuest(number, 1024).connect_backend(host.get_vm_socket_path(number))
        for number in numbers
    ]
    if (sender_pid := os.fork()) == 0:
        send_frames(guests)
        os._exit(0)
    time.sleep(5)
    with FrameStream(TapGuest(1), TapGuest(2), 10_000) as stream:
        time.sleep(1)
        exit_status = host.attempt_handover(timeout_s=60)
        time.sleep(1)
    os.kill(sender_pid, signal.SIGKILL)
    print(
        *(
            line
            for line in host.read_log().splitlines()
            if "paused" in line or "aborted the" in line
        ),
        sep="\n",
    )
    has_bug = stream.get_lost_count() > 0
    return has_bug, (
        f"the handover exited {exit_status}, and the other "
        f"tenant had {stream.format_summary()}"
    )


run_scenario(test_handover, StressFleet)
