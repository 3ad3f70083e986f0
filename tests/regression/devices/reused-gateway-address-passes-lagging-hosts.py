#!/usr/bin/env python3
"""kernel-vm-takes-gateway-address.py, but the witness is cut off from the controller too."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("kernel-vm-passes-as-gateway.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--reused", "--all-lag", *sys.argv[1:]])
