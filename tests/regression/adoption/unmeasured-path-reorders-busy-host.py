#!/usr/bin/env python3
"""`take-over` must keep the order of flows if a path of 900 ms drops the TCP probes."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "k15-slow-path-drops-probes.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--delay-ms=900", *sys.argv[1:]])
