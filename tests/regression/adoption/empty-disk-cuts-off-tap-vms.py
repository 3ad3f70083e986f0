#!/usr/bin/env python3
"""An adopted host that has only `tap` VMs must receive VXLAN after a reboot with an empty disk."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "lost-record-cuts-off-tap-vms.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--empty-disk", *sys.argv[1:]])
