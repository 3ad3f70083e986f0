#!/usr/bin/env python3
"""A delay between two hosts under a bulk stream must not stall the sender's other tenants.

The underlay drops nothing. With --control the extra delay is 30 ms instead of 1,000 ms.
With --check-loss, the script instead requires that every frame is delivered."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
MAX_BYSTANDER_DELAY_MS = 1000
SCENARIO = """
description = "The round trip between h0 and h1 grows for 3 s."
fleet = { hosts = 3, controllers = 1, uplink = "vhost-user" }
underlay.paths = [{ delay_us = 100 }, { delay_us = 200 }, { delay_us = 300 }, { delay_us = 400 }]
networks = [{ name = "shop", vni = 100 }, { name = "quiet", vni = 200 }]
vms = [
  { name = "web", network = "shop", host = "h0" },
  { name = "database", network = "shop", host = "h1" },
  { name = "client", network = "quiet", host = "h0" },
  { name = "server", network = "quiet", host = "h2" },
]
timeline = [
  { after_s = 4, action = "delay", extra_ms = EXTRA_MS, from = "h0", to = "h1", duration_s = 3 },
  { after_s = 7, action = "wait" },
]
[[streams]]
name = "bulk"
source = "web"
destination = "database"
fps = 30_000
flows = 32
sizes = [{ size = 1400 }]
[[streams]]
name = "bystander"
source = "client"
destination = "server"
fps = 500
flows = 1
sizes = [{ size = 200 }]
"""


def run_scenario(directory):
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    extra_ms = 30 if "--control" in sys.argv else 1000
    scenario_path.write_text(SCENARIO.replace("EXTRA_MS", str(extra_ms)))
    subprocess.run([BIN_DIRECTORY / "overlay-lab", "run", scenario_path, "--report", report_path])
    report = json.loads(report_path.read_text()) if report_path.exists() else {}
    if not report.get("frames_delivered"):
        print("SETUP FAILED: overlay-lab reported no delivered frame")
        return 2
    if "--check-loss" in sys.argv:
        lost_count = report["frames_expected"] - report["frames_delivered"]
        print(f"{'BUG' if lost_count else 'OK'}: {lost_count} frames were lost")
        return int(lost_count != 0)
    delay_ms = report["fault_free_delay_ms"] - report["scheduling_room_ms"]
    has_bug = delay_ms > MAX_BYSTANDER_DELAY_MS
    print(
        f"{'BUG' if has_bug else 'OK'}: a frame without a fault took {max(delay_ms, 0):.0f} ms "
        f"beyond the scheduling delay, and {report['frames_short_of_rate']} frames were not sent"
    )
    return int(has_bug)


with tempfile.TemporaryDirectory(prefix="overlay-") as work_directory:
    sys.exit(run_scenario(Path(work_directory)))
