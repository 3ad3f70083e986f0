#!/usr/bin/env python3
"""Frames that a brief outage drops must be sent again on a pair with a round trip of 600 ms."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "long-round-trip-outage-loss.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--distant", *sys.argv[1:]])
