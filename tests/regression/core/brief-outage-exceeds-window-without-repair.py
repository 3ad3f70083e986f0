#!/usr/bin/env python3
"""Runs brief-outage-exceeds-window.py on networks without loss_repair."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "brief-outage-exceeds-window.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--without-repair", *sys.argv[1:]])
