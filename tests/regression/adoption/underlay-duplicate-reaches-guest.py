#!/usr/bin/env python3
"""A packet that the underlay duplicates must reach the guest once.

With --control, the network has loss_repair, whose numbers show the duplicate.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from faulty_path import check_flow

run_scenario(
    lambda fleet, is_control: check_flow(fleet, [2], has_loss_repair=is_control), AdoptionFleet
)
