#!/usr/bin/env -S python3 -B
"""A restart between the fragments of a datagram must keep the order of the datagram's flow."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "fragments-reordered-by-move.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--restart", *sys.argv[1:]])
