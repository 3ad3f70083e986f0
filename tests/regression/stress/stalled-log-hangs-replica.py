#!/usr/bin/env python3
"""A replica whose log reader stalls keeps its hosts for good, and sends them nothing.

Replica 0 logs to a pipe, as under systemd or a container runtime. The pipe's reader is paused
(not with --control), and ordinary edits fill the pipe. Then a VM is added through the healthy
replica 1.
"""
import fcntl
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import StressFleet, make_vm

PIPE_SIZE = 4096  # The default of 64 KiB only takes more edits to fill.
MAX_EDIT_COUNT = 120
WAIT_TIMEOUT_S = 40


def test_stalled_log(fleet):
    pipe_path = fleet.underlay.get_log_path("controller")
    os.mkfifo(pipe_path)
    pipe_descriptor = os.open(pipe_path, os.O_RDWR)
    fcntl.fcntl(pipe_descriptor, fcntl.F_SETPIPE_SZ, PIPE_SIZE)
    log_reader = subprocess.Popen(["cat"], stdin=pipe_descriptor, stdout=subprocess.DEVNULL)
    try:
        fleet.start_control_plane(controller_count=2)
    finally:
        pipe_path.unlink()
    fleet.apply_inventory(1, [{"name": "tenant", "vni": 1}], [make_vm(1, 1, "tenant")])
    # The host knows both replicas, and joins replica 0 because replica 1 is down.
    fleet.controllers[1].terminate()
    fleet.controllers[1].wait()
    host = fleet.start_host(1)
    fleet.start_controller(1, waits=False)
    fleet.run_overlayctl("--controller", fleet.endpoints[1], "wait")

    if not IS_CONTROL:
        log_reader.send_signal(signal.SIGSTOP)
    for index in range(MAX_EDIT_COUNT):
        result = fleet.run_overlayctl(
            "--controller",
            fleet.endpoints[0],
            "--timeout",
            3,
            "vm",
            "set",
            "v1",
            "--rate-limit-mbit",
            1000 + index,
            check=False,
        )
        if result.returncode != 0:
            print(f"replica 0 stopped answering after {index} edits")
            break

    start_time = time.monotonic()
    result = fleet.run_overlayctl(
        "--controller",
        fleet.endpoints[1],
        "--timeout",
        WAIT_TIMEOUT_S,
        "vm",
        "add",
        "v2",
        "--network",
        "tenant",
        "--host",
        "h1",
        "--mac",
        make_mac(2).hex(":"),
        "--wait",
        check=False,
    )
    print(result.stderr, end="")
    has_port = host.get_vm_socket_path(2).exists()
    join_count = host.read_log().count("joined controller")
    has_bug = result.returncode != 0 or not has_port
    return has_bug, (
        f"`vm add --wait` through the healthy replica exited "
        f"{result.returncode} after {time.monotonic() - start_time:.1f} s; port created: "
        f"{has_port}; the host changed its replica {join_count - 1} times"
    )


run_scenario(test_stalled_log, StressFleet)
