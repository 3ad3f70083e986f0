#!/usr/bin/env python3
"""A moved TAP device must survive `systemctl stop` and `start` with adoption.conf (IN8).

overlayd gets the capabilities and the namespace restriction of the shipped unit and its drop-in.
As under systemd, a seccomp filter enforces RestrictNamespaces, and a stop closes the stored
descriptors. With --control, the drop-in is not installed.
"""

import ctypes
import errno
import functools
import signal
import struct
import time
from pathlib import Path

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, LIBC, SetupError, enter_namespace, run_isolated, wait_until

SYS_SETNS = 308
PR_SET_SECCOMP = 22
SECCOMP_MODE_FILTER = 2
SECCOMP_RET_ERRNO = 0x00050000
SECCOMP_RET_ALLOW = 0x7FFF0000


def read_unit_values(paths, key):
    return [word for path in paths for line in Path(path).read_text().splitlines()
            if line.startswith(f"{key}=") for word in line.split("=", 1)[1].split()]


def install_setns_filter():
    instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, SYS_SETNS),
                    (0x06, 0, 0, SECCOMP_RET_ERRNO | errno.EPERM), (0x06, 0, 0, SECCOMP_RET_ALLOW)]
    code = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    if LIBC.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) != 0:
        raise SetupError(f"PR_SET_SECCOMP failed with errno {ctypes.get_errno()}")


def start_restricted_host(fleet, unit_paths):
    capabilities = "".join(f",+{name.removeprefix('CAP_').lower()}"
                           for name in read_unit_values(unit_paths, "CapabilityBoundingSet"))
    namespaces = read_unit_values(unit_paths, "RestrictNamespaces")
    allows_setns = not namespaces or "net" in namespaces or namespaces[-1] in ("no", "false")
    with enter_namespace("h1"):
        fleet.get_host("h1").launch_command(
            [
                "setpriv", f"--bounding-set=-all{capabilities}", BIN_DIRECTORY / "overlayd",
                "--config", fleet.directory / "h1/overlayd.toml",
            ],
            preexec_fn=None if allows_setns else install_setns_filter,
        )
    wait_until(functools.partial(is_host_live, fleet), "h1 is live")


def is_host_live(fleet):
    try:
        return fleet.get_host(1).get_status()["is_live"]
    except SetupError:
        return False


def run_test(is_control):
    unit_paths = ["packaging/systemd/overlayd.service"]
    if not is_control:
        unit_paths.append("packaging/examples/adoption.conf")
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host(fleet, unit_paths)
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the stop")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    start_restricted_host(fleet, unit_paths)
    time.sleep(5)
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 10 pings answered 5 s after the "
          f"start, status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count == 0)


run_isolated(run_test)
