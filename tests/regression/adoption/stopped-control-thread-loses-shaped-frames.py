#!/usr/bin/env python3
"""A shaper's frames must follow their guest if the old host's control thread is 6 s late.

With --control, it is not late.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from stalled_shaper import check_stalled_migration

run_scenario(
    lambda fleet, is_control: check_stalled_migration(fleet, 0 if is_control else 6), AdoptionFleet
)
