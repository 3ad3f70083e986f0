#!/usr/bin/env python3
"""A handover of a move's old host must keep the frames of a sender that missed the move."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "k1-forced-move-missed.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--handover", *sys.argv[1:]])
