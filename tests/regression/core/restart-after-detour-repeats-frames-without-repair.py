#!/usr/bin/env python3
"""Runs restart-after-detour-repeats-frames.py on a network without loss_repair.

With --control, the network has it."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "restart-after-detour-repeats-frames.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, *([] if "--control" in sys.argv else ["--without-repair"])])
