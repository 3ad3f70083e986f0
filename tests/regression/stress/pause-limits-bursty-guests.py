#!/usr/bin/env python3
"""FR1, FA3: a receiver's pause whose backlog fits into its socket must not cost any frame.

Sixteen guests on h1 each send a burst of 512 frames every 250 ms to a VM on h2, far below h2's
capacity. h2 is stopped for 800 ms. With --control, it is not stopped.
"""
import signal
import time

from harness import IS_CONTROL, SetupError, make_mac, run_scenario
from stress_setup import StressFleet, VhostGuest, make_vm

GUEST_COUNT = 16
BURST_FRAME_COUNT = 512
BURST_INTERVAL_S = 0.25
PAUSE_S = 0.8
DURATION_S = 4
FRAME_SIZE = 1400
RECEIVER_NUMBER = 100


def count_received_frames():
    with open("/proc/net/dev") as table:
        return next(int(line.split()[2]) for line in table if f"tap{RECEIVER_NUMBER}:" in line)


def test_pause(fleet):
    fleet.start_control_plane()
    numbers = range(1, GUEST_COUNT + 1)
    vms = [make_vm(number, 1, "tenant", "vhost-user") for number in numbers]
    vms.append(make_vm(RECEIVER_NUMBER, 2, "tenant"))
    fleet.apply_inventory(2, [{"name": "tenant", "vni": 1}], vms)
    sender, receiver = (fleet.start_host(number) for number in (1, 2))
    guests = [VhostGuest(number, ring_size=1024).connect_backend(sender.get_vm_socket_path(number))
              for number in numbers]
    for guest in guests:
        for _ in range(guest.ring_size):
            guest.queue_frame(
                (make_mac(RECEIVER_NUMBER) + guest.mac + b"\x88\xb5").ljust(FRAME_SIZE, b"x"))
        guest.positions[1] = 0
    time.sleep(1)
    signals = [] if IS_CONTROL else [(1.2, signal.SIGSTOP), (1.2 + PAUSE_S, signal.SIGCONT)]
    step_s = BURST_INTERVAL_S / GUEST_COUNT
    for step in range(int(DURATION_S / step_s)):
        if signals and step * step_s >= signals[0][0]:
            receiver.daemon.send_signal(signals.pop(0)[1])
        guest = guests[step % GUEST_COUNT]
        guest.flush_frames(min(BURST_FRAME_COUNT, guest.count_free_buffers()))
        time.sleep(step_s)
    sent_count = sum(guest.positions[1] for guest in guests)
    deadline = time.monotonic() + 4
    while count_received_frames() < sent_count and time.monotonic() < deadline:
        time.sleep(0.1)
    lost_count = sent_count - count_received_frames()
    print("drop counters of h1:", sender.get_drops(), "and of h2:", receiver.get_drops())
    if "drop_receive_socket" in receiver.get_drops():
        raise SetupError("the backlog did not fit into h2's socket")
    has_bug = lost_count > 0
    return has_bug, f"{lost_count} of {sent_count} frames lost"


run_scenario(test_pause, StressFleet)
