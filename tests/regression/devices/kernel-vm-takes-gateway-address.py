#!/usr/bin/env python3
"""kernel-vm-passes-as-gateway.py, but the gateway has just used the address."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("kernel-vm-passes-as-gateway.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--reused", *sys.argv[1:]])
