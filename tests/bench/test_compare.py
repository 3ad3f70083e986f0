"""Runs bench/compare briefly against each kind of peer. It asserts nothing about speed."""

import json
import os
import subprocess
from pathlib import Path

import pytest

COMPARE = Path(__file__).resolve().parents[2] / "bench" / "compare"


def run_compare(*arguments):
    return subprocess.run(
        [COMPARE, "--no-hugepages", "--bin-directory", os.environ["OVERLAY_BIN_DIRECTORY"],
         *arguments],
        capture_output=True, text=True, timeout=280)


@pytest.mark.parametrize("selection, case, peer", [
    (["--quick"], "vhost-64", "OVS-DPDK"),
    (["--case", "roofline-1400"], "roofline-1400", "copy limit"),
    (["--case", "udp-1-peer"], "udp-1-peer", "kernel VXLAN"),
    (["--case", "tcp-stream"], "tcp-stream", "kernel VXLAN"),
    (["--case", "adopted-64"], "adopted-64", "kernel VXLAN"),
    (["--case", "rules-adopted-64-iptables"], "rules-adopted-64-iptables", "kernel VXLAN"),
    (["--case", "adopted-ping"], "adopted-ping", "kernel VXLAN"),
    (["--case", "vhost-tcp"], "vhost-tcp", "kernel VXLAN")])
def test_report_has_a_row_with_both_rates(tmp_path, selection, case, peer):
    report_path = tmp_path / "report.json"
    result = run_compare(*selection, "--repeats", "1", "--seconds", "0.5", "--report", report_path)
    assert result.returncode == 0, result.stdout + result.stderr
    [row] = json.loads(report_path.read_text())["rows"]
    assert (row["case"], row["peer"]) == (case, peer)
    assert row["ratio"] == pytest.approx(row["ours_fps_per_core"] / row["peer_fps_per_core"])


def test_userspace_table_has_every_side(tmp_path):
    report_path = tmp_path / "report.json"
    result = run_compare("--userspace-table", "--case", "vhost-64", "--case",
                         "vhost-64-loss-repair", "--baseline", os.environ["OVERLAY_BIN_DIRECTORY"],
                         "--repeats", "1", "--seconds", "0.2", "--report", report_path)
    assert result.returncode == 0, result.stdout + result.stderr
    rows = json.loads(report_path.read_text())["rows"]
    assert [list(row["other_runs"]) for row in rows] == [["baseline"], []]
    assert "| `vhost-64-loss-repair` | " in result.stdout


def test_run_that_evicts_copies_fails(monkeypatch):
    monkeypatch.syspath_prepend(COMPARE.parent)
    monkeypatch.syspath_prepend(COMPARE.parents[1] / "lab" / "runner")
    from overlay_bench.frame_rate import LabError, check_copies
    check_copies({"total_delivered": 5})
    with pytest.raises(LabError, match="evicted 7 unacknowledged copies"):
        check_copies({"total_copies_evicted": 7})


def test_failed_run_gives_no_rate_and_a_failure_status(tmp_path):
    report_path = tmp_path / "report.json"
    result = run_compare("--quick", "--only", "peer", "--ovs-setting", "no/such-command",
                         "--report", report_path)
    [row] = json.loads(report_path.read_text())["rows"]
    assert (result.returncode, row["peer_fps_per_core"]) == (1, None)
    assert "no/such-command" in row["error"]


def test_missing_baseline_is_named(tmp_path):
    result = run_compare("--baseline", tmp_path)
    assert result.returncode == 2
    assert f"{tmp_path}/bench-generator does not exist" in result.stderr
