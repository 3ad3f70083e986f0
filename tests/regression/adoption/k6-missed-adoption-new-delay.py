#!/usr/bin/env python3
"""K6: k6-missed-adoption-slow-answer.py, but the path becomes slow during the partition."""

import os
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).with_name("k6-missed-adoption-slow-answer.py")

os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--new-delay", *sys.argv[1:]])
