#!/usr/bin/env python3
"""k14-uplink-overflow-drops-other-tenant.py, but all senders are unmanaged."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("k14-uplink-overflow-drops-other-tenant.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--unmanaged-flood", "--unmanaged-sender", *sys.argv[1:]])
