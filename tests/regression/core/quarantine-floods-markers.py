#!/usr/bin/env python3
"""A pair that waits for the end of a quarantine must not send a marker for each reply.

An outage puts the 15 ports of a busy pair in quarantine, and the spare port is dead.
With --control, the spare port works."""
from core_setup import CoreFleet
from harness import run_scenario
from spare_port import run_outages

# About eight times the count with --control.
MAX_CONTROL_MESSAGE_COUNT = 2000


def test_quarantine(fleet, is_control):
    counts, message_count = run_outages(fleet, outage_count=1, is_spare_port_dead=not is_control)
    has_bug = message_count > MAX_CONTROL_MESSAGE_COUNT or any(
        counts[key] for key in ("lost", "repeated", "reordered"))
    return has_bug, f"h1 sent {message_count} control messages, {counts}"


run_scenario(test_quarantine, CoreFleet)
