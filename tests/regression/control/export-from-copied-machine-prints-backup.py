#!/usr/bin/env python3
"""export-from-copied-store-prints-backup.py, but the controllers have lost their state too."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("export-before-rejoin-prints-backup.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--absent", "--copy", *sys.argv[1:]])
