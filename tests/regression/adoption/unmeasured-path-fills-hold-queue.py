#!/usr/bin/env python3
"""`take-over` must keep the order of flows if a path of 900 ms drops the TCP probes, and other
traffic fills the hold queue in less time. With --control, the host has no other traffic.
"""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "k15-slow-path-drops-probes.py")
FLOOD_OPTIONS = [] if "--control" in sys.argv else ["--flood"]
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--delay-ms=900", *FLOOD_OPTIONS])
