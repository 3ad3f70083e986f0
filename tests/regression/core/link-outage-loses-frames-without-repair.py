#!/usr/bin/env python3
"""The frames that a link outage of 0.6 s drops must be sent again without loss_repair.

The router has no ARP queue, so no later frame arrives first. With --control, the network has
loss_repair."""
import os
import sys

SCRIPT_PATH = os.path.join(os.path.dirname(__file__), "receiver-link-flap-loses-frames.py")
os.execv(SCRIPT_PATH, [SCRIPT_PATH, "--control",
                       *([] if "--control" in sys.argv else ["--without-repair"])])
