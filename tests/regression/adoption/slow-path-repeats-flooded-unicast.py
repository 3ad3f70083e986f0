#!/usr/bin/env python3
"""A live move must not repeat flooded unicast whose direct copy lags by 50 ms."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "move-repeats-first-flooded-unicast.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--slow-path", *sys.argv[1:]])
