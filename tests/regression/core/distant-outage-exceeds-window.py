#!/usr/bin/env python3
"""An outage of 90 ms must lose no frame of a flow of 60,000 frames/s at a round trip of 60 ms.

With --control, the outage lasts 300 ms, which is long enough for the lanes to pause."""
from fast_flow import test_outage
from core_setup import CoreFleet
from harness import run_scenario

run_scenario(lambda fleet, is_control: test_outage(fleet, is_control, reply_delay=0.06), CoreFleet)
