#!/usr/bin/env python3
"""k1-forced-move-idle-sender.py, but the old host runs the overlayd in $RELEASE_0_3_0."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "k1-forced-move-missed.py")
if "RELEASE_0_3_0" not in os.environ:
    print("SETUP FAILED: RELEASE_0_3_0 is not set")
    sys.exit(2)
PROGRAM_PATH = os.path.abspath(os.path.join(os.environ["RELEASE_0_3_0"], "overlayd"))
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--idle", "--program", "h0", PROGRAM_PATH, *sys.argv[1:]])
