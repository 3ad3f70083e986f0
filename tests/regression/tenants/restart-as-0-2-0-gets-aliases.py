#!/usr/bin/env -S python3 -B
"""restart-as-previous-release-gets-aliases.py, with release 0.2.0."""

import importlib

from tenant_fleet import run_test

script = importlib.import_module("restart-as-previous-release-gets-aliases")
run_test(lambda fleet: script.test_restart(fleet, "PREVIOUS_RELEASE"), host_count=2)
