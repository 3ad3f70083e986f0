#!/usr/bin/env python3
"""added-vm-cuts-off-unreported-move.py, but a host with an empty disk rejoins first."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("added-vm-cuts-off-unreported-move.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--empty-disk", *sys.argv[1:]])
