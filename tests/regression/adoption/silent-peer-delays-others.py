#!/usr/bin/env python3
"""One silent peer must not fail an owner change, or delay other peers' frames by over 10 ms."""

import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "stalling-peer-delays-others.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--silent", *sys.argv[1:]])
