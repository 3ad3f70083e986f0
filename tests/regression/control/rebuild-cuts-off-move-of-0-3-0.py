#!/usr/bin/env python3
"""rebuild-cuts-off-migrating-vm.py, but the hosts run release 0.3.0, except with --control."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("rebuild-cuts-off-migrating-vm.py")
BUILD_PATH = Path(os.environ["RELEASE_0_3_0"]).resolve() / "overlayd"

os.execv(SCRIPT_PATH, [SCRIPT_PATH, *([] if "--control" in sys.argv else ["--build", BUILD_PATH])])
