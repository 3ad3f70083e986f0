#!/usr/bin/env python3
"""Runs segments-stall-falling-mtu.py on networks without loss_repair."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "segments-stall-falling-mtu.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--without-repair", *sys.argv[1:]])
