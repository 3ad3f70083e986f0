#!/usr/bin/env python3
"""A frame must arrive although the underlay drops it and its first retransmission.

With --control, the underlay drops only the original.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from faulty_path import check_flow

run_scenario(lambda fleet, is_control: check_flow(
    fleet, [0] if is_control else [0, 0], has_loss_repair=True), AdoptionFleet)
