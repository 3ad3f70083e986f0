"""The runner's verdict for scripts with and without an expected failure."""
import subprocess
from pathlib import Path

import pytest

RUNNER_PATH = Path(__file__).with_name("run")


@pytest.mark.parametrize("source, is_expected_failure, options, should_pass", [
    ("pass", False, [], True),
    ("raise SystemExit(1)", False, [], False),
    ("raise SystemExit(1)", True, [], True),
    ("pass", True, [], False),
    ("raise SystemExit(2)", True, [], False),
    ("import missing_module", True, [], False),
    ("def (", True, [], False),
    ("raise SystemExit(1)", True, ["--control"], False),
    ("import sys; sys.exit('--control' not in sys.argv)", True, ["--control"], True),
])
def test_verdict(tmp_path, source, is_expected_failure, options, should_pass):
    script_path = tmp_path / "some-bug.py"
    script_path.write_text(f"#!/usr/bin/env python3\n{source}\n")
    script_path.chmod(0o755)
    if is_expected_failure:
        script_path.with_suffix(".xfail").write_text("Some bug\n")
    result = subprocess.run([RUNNER_PATH, script_path, *options], capture_output=True, text=True)
    assert (result.returncode == 0) == should_pass, result.stderr
