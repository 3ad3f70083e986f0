#!/usr/bin/env python3
"""large-table-update-delays-tenants.py, but the host loses the large network."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("large-table-update-delays-tenants.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--remove", *sys.argv[1:]])
