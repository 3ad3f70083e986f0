"""Migrates a guest with a backlog in its shaper while the old host's control thread is stopped."""

import ctypes
import os
import time

from adoption_setup import TapGuest
from harness import BROADCAST_MAC, LIBC, SetupError, poll_until, wait_for_delivery

FRAME_COUNT = 300
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def call_ptrace(request, thread_id):
    if LIBC.ptrace(request, thread_id, None, None) != 0:
        raise SetupError(f"ptrace request {request} failed with errno {ctypes.get_errno()}")


def check_stalled_migration(fleet, stall_s):
    mover, neighbor, _ = guests = fleet.create_guests(1, 1, 2)
    old_host, new_host = fleet.hosts
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    old_host.run_shell(f"tc qdisc replace dev {mover.port} root tbf burst 2k limit 1m rate 80kbit")
    fleet.run_overlayctl("vm", "move", mover.port, new_host.name, "--wait")
    arrived = TapGuest(new_host, 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    wait_for_delivery(neighbor, mover)
    for number in range(FRAME_COUNT):
        neighbor.send_frame(mover.mac, number, frame_size=1000)
    # The control thread is the process's first one.
    call_ptrace(PTRACE_SEIZE, old_host.daemon.pid)
    call_ptrace(PTRACE_INTERRUPT, old_host.daemon.pid)
    os.waitpid(old_host.daemon.pid, 0)
    arrived.send_frame(BROADCAST_MAC, 0)
    time.sleep(stall_s)
    call_ptrace(PTRACE_DETACH, old_host.daemon.pid)
    fleet.run_overlayctl("wait", "--moves")
    numbers = []
    poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
               or len(numbers) >= FRAME_COUNT, 3)
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} of {FRAME_COUNT} frames followed the guest")
