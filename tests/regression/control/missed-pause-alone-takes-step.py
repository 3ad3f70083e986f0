#!/usr/bin/env python3
"""missed-pause-takes-step.py, but no other host rejoins."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("missed-pause-takes-step.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--absent", *sys.argv[1:]])
