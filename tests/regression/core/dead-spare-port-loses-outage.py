#!/usr/bin/env python3
"""The frames of an outage must be sent again while one of the 16 source ports is dead.

The dead port is a busy pair's spare one. Three outages of 0.5 s begin 4.5 s apart.
With --control, the spare port works."""
from core_setup import CoreFleet
from harness import run_scenario
from spare_port import run_outages


def test_outages(fleet, is_control):
    counts, _ = run_outages(fleet, outage_count=3, is_spare_port_dead=not is_control)
    return any(counts[key] for key in ("lost", "repeated", "reordered")), str(counts)


run_scenario(test_outages, CoreFleet)
