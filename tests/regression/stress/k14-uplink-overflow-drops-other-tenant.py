#!/usr/bin/env python3
"""K14: a flood that overflows a worker's uplink must not cost another tenant frames.

Guests on h3 to h6 flood a VM on h2, which has one worker, while another tenant sends from h1 to
h2. With --control, each of them sends only 1,000 frames/s.
"""
import os
import time

from stress_fleet import (IS_CONTROL, FrameStream, TapGuest, VhostGuest, make_mac, make_vm,
                          run_test)

FLOOD_HOST_NUMBERS = range(3, 7)
FLOOD_DURATION_S = 5
FRAME_SIZE = 1400
VICTIM_NUMBER = 100


def start_flood(guest):
    """Returns the process ID of a child that sends from `guest`."""
    if (pid := os.fork()) != 0:
        return pid
    for index in range(guest.ring_size):
        guest.queue_frame(
            (make_mac(VICTIM_NUMBER) + guest.mac + b"\x88\xb5").ljust(FRAME_SIZE - index % 7, b"x"))
    guest.positions[1] = 0
    deadline = time.monotonic() + FLOOD_DURATION_S
    while time.monotonic() < deadline:
        guest.flush_frames(min(guest.count_free_buffers(), 1 if IS_CONTROL else guest.ring_size))
        time.sleep(0.001)
    os._exit(0)


def test_flood(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet"), make_vm(VICTIM_NUMBER, 2, "noisy")]
    vms += [make_vm(number, number, "noisy", "vhost-user") for number in FLOOD_HOST_NUMBERS]
    fleet.apply_inventory(6, [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}], vms)
    hosts = {number: fleet.add_host(number).start_daemon() for number in range(1, 7)}
    guests = [VhostGuest(number, ring_size=1024).connect_backend(
        hosts[number].get_socket_path(number)) for number in FLOOD_HOST_NUMBERS]
    time.sleep(1)
    with FrameStream(TapGuest(1), TapGuest(2), 500) as stream:
        for pid in [start_flood(guest) for guest in guests]:
            os.waitpid(pid, 0)
    print("h2 drop counters:", hosts[2].get_drops())
    has_bug = stream.get_lost_count() > 0
    return has_bug, f"{'BUG' if has_bug else 'OK'}: the other tenant had {stream.format_summary()}"


run_test(test_flood)
