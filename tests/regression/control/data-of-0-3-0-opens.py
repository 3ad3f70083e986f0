#!/usr/bin/env python3
"""The etcd data, host state and inventory file of release 0.3.0 must open unchanged."""
from control_setup import ControlFleet
from harness import run_scenario
from stored_data import check_release

run_scenario(lambda fleet, _: check_release(fleet, "0.3.0"), ControlFleet)
