#!/usr/bin/env python3
"""K15: `take-over` with the default spread, on paths whose delays differ by 30 ms.

With --control, `--path-delay-spread-us` is 60,000.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BIN_DIRECTORY

SPREAD_KEY = ", path_delay_spread_us = 60_000" if "--control" in sys.argv else ""
SCENARIO = f"""
fleet = {{ hosts = 4, controllers = 1, build = "stock" }}
underlay.paths = [{{ delay_us = 50 }}, {{ delay_us = 50 }}, {{ delay_us = 50 }},
                  {{ delay_us = 30_000 }}]
networks = [{{ name = "shop", vni = 100 }}, {{ name = "bank", vni = 200 }}]
vms = [{{ name = "web", network = "shop", host = "h0" }},
       {{ name = "cache", network = "shop", host = "h1" }},
       {{ name = "teller", network = "bank", host = "h2" }},
       {{ name = "vault", network = "bank", host = "h3" }}]
timeline = [{{ action = "adopt", hosts = "h0-h3", parallel = 1, after_s = 0.5{SPREAD_KEY} }},
            {{ action = "wait", after_s = 1 }}]
""" + "".join(
    f'[[streams]]\nname = "{source}"\nsource = "{source}"\ndestination = "{destination}"\n'
    "fps = 2000\naddress_pairs = 16\n"
    for pair in (("web", "cache"), ("teller", "vault"))
    for source, destination in (pair, pair[::-1])
)


def main():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(
            directory, "report.json"
        )
        scenario_path.write_text(SCENARIO)
        result = subprocess.run(
            [
                "timeout",
                "110",
                BIN_DIRECTORY / "overlay-lab",
                "run",
                scenario_path,
                "--seed",
                "1",
                "--report",
                report_path,
                "--output-directory",
                Path(directory, "output"),
            ],
            capture_output=True,
            text=True,
        )
        report = json.loads(report_path.read_text()) if report_path.exists() else {}
    reordered_count = report.get("violations", {}).get("reordered", 0)
    if reordered_count == 0 and report.get("result") != "passed":
        print(f"{result.stdout}{result.stderr}\nSETUP FAILED: the lab exited {result.returncode}")
        return 2
    print(f"{'BUG' if reordered_count else 'OK'}: {reordered_count} frames were reordered")
    return int(reordered_count != 0)


sys.exit(main())
