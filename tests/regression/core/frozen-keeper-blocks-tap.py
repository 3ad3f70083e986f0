#!/usr/bin/env python3
"""A restarted overlayd must attach to a TAP device although the device keeper does not answer.

The keeper is in a ptrace stop, which SIGCONT does not end. With --control, it runs.
"""
import contextlib
import os
import signal
from pathlib import Path

from core_setup import CoreFleet
from harness import LIBC, SetupError, poll_until, run_scenario, wait_until

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207


def find_keeper_pid():
    """Returns the ID of the keeper once it has a TAP device. The PID namespace is the fleet's."""
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().strip() == "overlay-devices" and any(
                    os.readlink(link) == "/dev/net/tun" for link in path.parent.glob("fd/*")):
                return int(path.parent.name)
    return None


def test_restart(fleet, is_control):
    host = fleet.add_vm(fleet.add_next_host()).host
    fleet.start_fleet()
    pid = wait_until(find_keeper_pid, "the device keeper", 20)
    if not is_control:
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            if LIBC.ptrace(request, pid, None, None) != 0:
                raise SetupError(f"ptrace request {request:#x} failed for process {pid}")
        os.waitpid(pid, 0)
    host.stop_daemon(signal.SIGTERM, timeout_s=20)
    host.start_daemon()
    is_attached = poll_until(lambda: host.get_status().get("error") == "", 3)
    return not is_attached, f"the host's error is {host.get_status().get('error')!r}"


run_scenario(test_restart, CoreFleet)
