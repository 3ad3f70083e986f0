#!/usr/bin/env python3
"""An outage of 90 ms must lose no frame of a flow of 60,000 frames/s.

With --control, the outage lasts 300 ms, which is long enough for the lanes to pause."""
from fast_flow import test_outage
from core_setup import CoreFleet
from harness import run_scenario

run_scenario(test_outage, CoreFleet)
