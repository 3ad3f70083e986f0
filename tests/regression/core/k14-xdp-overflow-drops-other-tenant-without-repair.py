#!/usr/bin/env python3
"""Runs k14-xdp-overflow-drops-other-tenant.py on networks without loss_repair."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "k14-xdp-overflow-drops-other-tenant.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--without-repair", *sys.argv[1:]])
