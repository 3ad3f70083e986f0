#!/usr/bin/env python3
"""restored-disk-forwards-after-objection.py, but files are restored, and every frame counts."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("restored-disk-forwards-after-objection.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--any", "--files", *sys.argv[1:]])
