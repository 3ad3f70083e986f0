#!/usr/bin/env python3
"""full-link-delays-local-frames.py, but the guest sends over 256 frames to the other host."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("full-link-delays-local-frames.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--bulk", *sys.argv[1:]])
