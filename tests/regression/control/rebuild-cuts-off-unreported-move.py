#!/usr/bin/env python3
"""rebuild-cuts-off-migrating-vm.py, but no host reaches a controller at the apply."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("rebuild-cuts-off-migrating-vm.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--all-absent", *sys.argv[1:]])
