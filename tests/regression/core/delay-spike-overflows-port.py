#!/usr/bin/env python3
"""The frames that arrive at once when a delay of 1 s ends must all reach a guest that reads."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "delay-spike-stalls-worker.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--check-loss", *sys.argv[1:]])
