#!/usr/bin/env python3
"""late-sync-loses-frames.py, with broadcasts."""

import functools
import importlib

from adoption_setup import AdoptionFleet
from harness import BROADCAST_MAC, run_scenario

script = importlib.import_module("late-sync-loses-frames")
run_scenario(
    functools.partial(script.check_migration, destination_mac=BROADCAST_MAC), AdoptionFleet
)
