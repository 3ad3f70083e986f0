#!/usr/bin/env python3
"""On Debian's kernel, the unread frames of a guest's TAP device must follow it in a migration.

This is the control run of migration-loses-hfsc-backlog.py.
"""

import os

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "migration-loses-hfsc-backlog.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--control"])
