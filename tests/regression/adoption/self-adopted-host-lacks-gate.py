#!/usr/bin/env python3
"""A host that was added as managed adopts itself at its first VM, and must then have
overlay-gate.service enabled. With --control, a take-over adopts it.
"""

import shutil
from pathlib import Path

from adoption_setup import AdoptionFleet, TapGuest
from harness import poll_until, run_scenario, wait_until

UNIT_PATH = Path(__file__).resolve().parents[3] / "packaging/systemd/overlay-gate.service"


def check_gate(fleet, is_control):
    [host] = fleet.create_hosts(1, uses_default_paths=True)
    shutil.copy(UNIT_PATH, "/etc/systemd/system")
    fleet.run_overlayctl("host", "add", host.name, f"--address={host.address}", "--reports-ports")
    host.start_daemon()
    host.start_agent(["agent", "--interval=0.5", f"--agent-directory={host.directory}/agent"])
    if is_control:
        host.run_adopt("take-over")
    host.create_bridge(100)
    TapGuest(host, 100, "52:54:00:00:00:01", "vnet1")
    wait_until(lambda: host.get_owner() == "overlayd", "the host is adopted")
    is_enabled = poll_until(lambda: host.run_command(
        "systemctl", "is-enabled", UNIT_PATH.name, check=False).returncode == 0, 10)
    return not is_enabled, f"the gate is enabled: {bool(is_enabled)}"


run_scenario(check_gate, AdoptionFleet)
