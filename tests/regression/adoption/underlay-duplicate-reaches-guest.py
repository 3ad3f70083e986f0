#!/usr/bin/env python3
"""A numbered packet that the underlay duplicates must reach the guest once.

With --control, the underlay delivers one copy.
"""

from adoption_fleet import run_scenario
from faulty_path import check_flow

run_scenario(lambda fleet, is_control: check_flow(fleet, [1 if is_control else 2]))
