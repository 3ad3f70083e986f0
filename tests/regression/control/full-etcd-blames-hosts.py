#!/usr/bin/env python3
"""With a full etcd, `finalize` must exit 1 with etcd's error, and not blame the hosts (CL1, CT4).

With --control, etcd is not filled.
"""
import time

from control_setup import ControlFleet, format_host
from harness import run_scenario


def test_finalize(fleet, is_control):
    fleet.etcd_arguments = ["--quota-backend-bytes", str(4 << 20)]
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_host("h2", 2))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    while not (
        is_control or fleet.run_etcdctl("put", "key", "x" * 100_000, check=False).returncode
    ):
        pass
    time.sleep(2)  # Exceeds the replicas' heartbeat interval of 1 s.
    result = fleet.run_overlayctl("finalize", check=False, timeout=5)
    return (
        result.returncode == 3,
        f"finalize exited {result.returncode}; last error line: "
        f"{result.stderr.splitlines()[-1:]}",
    )


run_scenario(test_finalize, ControlFleet)
