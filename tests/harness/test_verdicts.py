"""A script's exit status, and the faults that a sequence of numbers has."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness.udp_stream import count_faults, find_faults


@pytest.mark.parametrize("call, options, expected_status", [
    ("run_scenario(lambda fleet: (False, ''), BaseFleet)", [], 0),
    ("run_scenario(lambda fleet: (['lost'], ''), BaseFleet)", [], 1),
    ("run_scenario(lambda fleet, is_control: (not is_control, ''), BaseFleet)", [], 1),
    ("run_scenario(lambda fleet, is_control: (not is_control, ''), BaseFleet)", ["--control"], 0),
    ("run_scenario(lambda fleet: run_command('false'), BaseFleet)", [], 2),
    ("run_scenario(lambda fleet: None, BaseFleet)", [], 2),
    ("run_scenario(lambda fleet: run_command('sleep', 100), BaseFleet, timeout_s=1)", [], 2),
    ("run_isolated(lambda is_control: int(is_control))", ["--control"], 1),
    ("run_isolated(lambda: None)", [], 2),
    ("run_isolated(lambda: exit(0))", [], 2),
    ("run_isolated(lambda: exit(1))", [], 2),
])
def test_exit_status(tmp_path, call, options, expected_status):
    script_path = tmp_path / "some-bug.py"
    script_path.write_text(f"from harness import *\n{call}\n")
    result = subprocess.run([sys.executable, "-B", script_path, *options], timeout=60,
                            env={**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])})
    assert result.returncode == expected_status


def test_faults_of_one_flow():
    assert count_faults(6, [0, 3, 1, 2, 2, 0]) == {
        "sent": 6, "lost": 2, "repeated": 2, "reordered": 2}


def test_flows_may_overtake_each_other():
    assert find_faults([1, 3, 0, 4, 2], flow_count=2) == ([], [2])
