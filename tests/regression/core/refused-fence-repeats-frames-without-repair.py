#!/usr/bin/env python3
"""Runs refused-fence-repeats-frames.py on networks without loss_repair."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "refused-fence-repeats-frames.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--without-repair", *sys.argv[1:]])
