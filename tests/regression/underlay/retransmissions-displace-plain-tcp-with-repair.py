#!/usr/bin/env python3
"""Runs retransmissions-displace-plain-tcp.py on networks with loss_repair."""

import os
import sys

SCRIPT_PATH = __file__.replace("-with-repair.py", ".py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--system", "loss_repair", *sys.argv[1:]])
