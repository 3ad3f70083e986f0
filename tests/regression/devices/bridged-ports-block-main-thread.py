#!/usr/bin/env python3
"""An idle host with 300 TAP ports on their own bridges must still apply changes promptly.

--control creates the same bridges, but leaves the TAP devices outside them.
"""

import os
import time
from pathlib import Path

from devices_setup import DeviceFleet
from harness import run_isolated, run_shell

PORT_COUNT = 300
MAX_CPU_SHARE = 0.5


def format_tap_vm(index):
    return (f'[[vm]]\nname = "vm{index}"\nnetwork = "a"\nhost = "h1"\nport = "tap"\n'
            f'mac = "02:00:00:00:{index >> 8:02x}:{index & 255:02x}"\ninterface = "tap{index}"\n')


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_test(is_control):
    fleet = DeviceFleet(1, map(format_tap_vm, range(PORT_COUNT)))
    run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1", "h1")
    fleet.start_hosts()
    commands = [f"link add bridge{index} up type bridge" for index in range(PORT_COUNT)]
    if not is_control:
        commands += [f"link set tap{index} master bridge{index}" for index in range(PORT_COUNT)]
    (fleet.directory / "commands").write_text("\n".join(commands) + "\n")
    run_shell(f"ip -batch {fleet.directory}/commands", "h1")
    time.sleep(12)
    pid = fleet.get_host("h1").daemon.pid
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
    delays, outputs = [], set()
    for limit in (100, 200):
        command_time = time.monotonic()
        outputs.add(
            fleet.run_overlayctl_line(f"vm set vm1 --rate-limit-mbit {limit} --wait", False)
        )
        delays.append(round(time.monotonic() - command_time, 2))
    time.sleep(3)
    cpu_share = (read_cpu_seconds(pid) - start_cpu_seconds) / (time.monotonic() - start_time)
    is_bug = cpu_share > MAX_CPU_SHARE
    print(f"{'BUG' if is_bug else 'OK'}: the main thread uses {cpu_share:.0%} of a CPU; "
          f"`vm set --wait` took {delays} s and printed {outputs}")
    return int(is_bug)


run_isolated(run_test)
