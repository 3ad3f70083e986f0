#!/usr/bin/env python3
"""`status` must not say that a host cannot confirm a stage which it does confirm (DG1).

h1's runtime directory is on a full tmpfs. With --control, the tmpfs has space.
"""
import contextlib
import subprocess
import time

from control_setup import ControlFleet, format_host
from harness import run_scenario


def test_status(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1))
    runtime_directory = fleet.directory / "h1" / "run"
    runtime_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", runtime_directory],
                   check=True)
    with contextlib.suppress(OSError), open(runtime_directory / "filler", "ab", 0) as filler:
        while not is_control:
            filler.write(bytes(4096))
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("wait")
    time.sleep(2)
    blockers = fleet.get_status().get("next_stage_blockers", [])
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")
    return bool(blockers), f"h1 confirmed expanded; status had listed these blockers: {blockers}"


run_scenario(test_status, ControlFleet)
