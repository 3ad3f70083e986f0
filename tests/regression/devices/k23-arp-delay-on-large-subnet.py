#!/usr/bin/env python3
"""k23-arp-delay-after-partition.py, with h1 on a subnet of 1,024 addresses."""

import functools
import importlib

from harness import run_isolated

script = importlib.import_module("k23-arp-delay-after-partition")
run_isolated(functools.partial(script.run_test, prefix_length=22))
