#!/usr/bin/env python3
"""The frames that an owner change delays must survive the command's death while overlayd is
paused.
"""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "killed-commands-lose-held-frames.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--pause-daemon", *sys.argv[1:]])
