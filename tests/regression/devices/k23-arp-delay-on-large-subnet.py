#!/usr/bin/env python3
"""k23-arp-delay-after-partition.py, with h1 on a subnet of 1,024 addresses."""

import functools
import importlib

from device_fleet import run_in_private_namespaces

script = importlib.import_module("k23-arp-delay-after-partition")
run_in_private_namespaces(functools.partial(script.run_test, prefix_length=22))
