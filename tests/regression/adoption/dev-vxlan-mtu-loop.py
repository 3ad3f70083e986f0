#!/usr/bin/env python3
"""An idle adopted host whose VXLAN device was created with `dev eth0`.

With --control, the device has no `dev`.
"""

import os
import time
from pathlib import Path

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import run_scenario, wait_for_delivery

MEASUREMENT_S = 5


def get_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_idle_host(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100, "" if is_control else "dev eth0")
    local = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    remote = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(format_network(100), format_vm("local", local), format_vm("remote", remote))
    fleet.adopt_hosts(first)
    wait_for_delivery(local, remote)
    time.sleep(2)

    start_cpu_s = get_cpu_seconds(first.daemon)
    events = first.run_command("timeout", MEASUREMENT_S, "ip", "-oneline", "monitor", "link",
                               check=False).stdout.splitlines()
    cpu_percent = 100 * (get_cpu_seconds(first.daemon) - start_cpu_s) / MEASUREMENT_S
    error = first.get_status()["error"]
    return len(events) > 50 or error != "", (
        f"in {MEASUREMENT_S} idle seconds: {len(events)} link events, "
        f"{sum('mtu 1501' in event for event in events)} of them with a bridge MTU of 1501, and "
        f"{cpu_percent:.0f}% of a CPU for overlayd, whose error is {error!r}")


run_scenario(check_idle_host, AdoptionFleet)
