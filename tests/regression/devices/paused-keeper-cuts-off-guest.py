#!/usr/bin/env python3
"""A paused device keeper must not keep QEMU from reconnecting after a restart of overlayd.

The keeper is put into a ptrace stop, which overlayd's SIGCONT does not end, and h1's overlayd is
stopped with SIGTERM and started again. vm3's tap port ensures that h1 has a keeper. --control
leaves the keeper running.
"""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated
from qemu_vm import QemuVm

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
LIBC = ctypes.CDLL(None, use_errno=True)


def pause_keepers():
    pids = []
    # The fleet has its own PID namespace.
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().strip() == "overlay-devices":
                pids.append(int(path.parent.name))
    if len(pids) != 2:
        raise SetupError(f"found {len(pids)} device keepers, expected 2")
    for pid in pids:
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            if LIBC.ptrace(request, pid, None, None) != 0:
                raise SetupError(f"ptrace of process {pid}: {os.strerror(ctypes.get_errno())}")
        os.waitpid(pid, 0)


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2), format_vm(3, 1)])
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    QemuVm(fleet, 1, 1)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1")
    time.sleep(2)  # Exceeds the 1 s interval of overlayd's port checks.
    if not is_control:
        pause_keepers()
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.get_host(1).start_daemon()
    time.sleep(6)
    reply_count = count_ping_replies(2, 1)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} ping replies 6 s after the restart; "
          f"h1's error: {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count == 0)


run_isolated(run_test)
