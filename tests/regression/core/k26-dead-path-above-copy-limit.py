#!/usr/bin/env python3
"""K26: the frames of a dead path must be sent again above 250,000 frames/s too.

One of four paths discards everything for 1 s under 300,000 frames/s. With --control, the rate is
100,000 frames/s.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
SCENARIO = f"""
fleet = {{ hosts = 2, controllers = 1, uplink = "vhost-user" }}
underlay.paths = [{{ delay_us = 100 }}, {{ delay_us = 200 }}, {{ delay_us = 300 }},
                  {{ delay_us = 400 }}]
networks = [{{ name = "shop", vni = 100 }}]
vms = [{{ name = "web", network = "shop", host = "h0" }},
       {{ name = "database", network = "shop", host = "h1" }}]
timeline = [
  {{ after_s = 3, action = "black_hole", paths = [0], from = "h0", to = "h1", duration_s = 1 }},
  {{ after_s = 4, action = "wait" }},
]
expect.max_excused_loss = 0
[[streams]]
name = "bulk"
source = "web"
destination = "database"
fps = {100_000 if "--control" in sys.argv else 300_000}
burst = 16
flows = 64
sizes = [{{ size = 64 }}]
"""


def main():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "scenario.toml")
        report_path = Path(directory, "report.json")
        scenario_path.write_text(SCENARIO)
        result = subprocess.run(
            ["timeout", "55", BIN_DIRECTORY / "overlay-lab", "run", scenario_path, "--seed", "1",
             "--report", report_path, "--output-directory", Path(directory, "output")],
            capture_output=True, text=True)
        report = json.loads(report_path.read_text()) if report_path.exists() else {}
    print(result.stdout, result.stderr)
    if "excused_loss" not in report or "packets affected" not in result.stdout:
        print(f"SETUP FAILED: the lab exited {result.returncode}")
        return 2
    lost_count = report["excused_loss_by_fault"].get("black_hole", 0)
    print(f"{'BUG' if lost_count else 'OK'}: {lost_count} frames of the dead path were not sent "
          f"again; the lab's verdict is {report['verdict']}")
    return int(lost_count != 0)


sys.exit(main())
