#!/usr/bin/env python3
"""unmanaged-path-below-configured-mtu.py with a router that sends no ICMP."""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("unmanaged-path-below-configured-mtu.py")
os.execv(script, [script, "--no-icmp", *sys.argv[1:]])
