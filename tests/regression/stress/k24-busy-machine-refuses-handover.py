#!/usr/bin/env python3
"""K24: a handover must succeed on a busy machine.

The new process shares one CPU with busy loops, and runs at nice 19, which gives it the share that
it would have among 270 loops at equal priority. With --control, there is neither.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, make_vm

BUSY_LOOP_COUNT = 4


def test_handover(fleet):
    fleet.start_control_plane()
    vms = [make_vm(number, 1 if number <= 35 else 2, "red", "vhost-user")
           for number in range(1, 5001)]
    fleet.apply_inventory(2, [{"name": "red", "vni": 1}], vms)
    host = fleet.start_host(1)
    pinning = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    for _ in range(0 if IS_CONTROL else BUSY_LOOP_COUNT):
        subprocess.Popen([*pinning, "timeout", "55", "sh", "-c", "while :; do :; done"])
    start_time = time.monotonic()
    wrapper = [] if IS_CONTROL else [*pinning, "nice", "-n", "19"]
    status = host.attempt_handover(wrapper=wrapper, timeout_s=55)
    print(host.read_log()[-1000:])
    return status != 0, (f"the handover exited with {status} after "
                         f"{time.monotonic() - start_time:.1f} s")


run_scenario(test_handover, StressFleet)
