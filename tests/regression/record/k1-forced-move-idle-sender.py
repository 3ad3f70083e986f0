#!/usr/bin/env python3
"""K1: k1-forced-move-missed.py, but the sender is idle when the partition ends."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("k1-forced-move-missed.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--idle", *sys.argv[1:]])
