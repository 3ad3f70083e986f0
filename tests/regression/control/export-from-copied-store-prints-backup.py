#!/usr/bin/env python3
"""export-before-rejoin-prints-backup.py, but on a copied data directory and without hosts."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("export-before-rejoin-prints-backup.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--absent", "--copy", "--controller-state", *sys.argv[1:]])
