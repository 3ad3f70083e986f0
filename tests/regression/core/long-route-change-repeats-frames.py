#!/usr/bin/env python3
"""The end of a brief detour of 0.3 s must not make the overlay deliver a frame twice."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "route-change-repeats-frames.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--long-detour", *sys.argv[1:]])
