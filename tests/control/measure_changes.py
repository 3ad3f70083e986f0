#!/usr/bin/python3
"""Measures VM changes with mock hosts, three controllers and three etcd members.

Run as root: tests/control/measure_changes.py [HOST_COUNT [RATE [DURATION_S]]]
"""
import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

from control_environment import BIN_DIRECTORY, prepare_environment

# One process handles about 15,000 updates a second, which would be the limit.
FLEET_PROCESS_COUNT = 8


def measure_changes(cluster, host_count=1000, rate=500, duration_s=5):
    from large_fleet import MockFleet, make_large_inventory

    inventory = make_large_inventory(host_count)
    path = cluster.write_inventory(inventory)
    cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
    cluster.run_ctl("apply", path)
    small = ["--networks", len(inventory["networks"]) - 1]
    spanning = ["--first-network", 0, "--hosts", min(host_count, 1000)]
    with contextlib.ExitStack() as stack:
        for index in range(FLEET_PROCESS_COUNT):
            stack.enter_context(MockFleet(cluster, path, "--telemetry", "--first", str(index),
                                          "--stride", str(FLEET_PROCESS_COUNT)))
        cluster.run_ctl("wait", "--timeout", 170)
        for label, options in [
            ("small networks", [*small, "--hosts", host_count, "--rate", rate]),
            ("spanning network", [*spanning, "--rate", rate]),
            ("spanning network, through every controller", [*spanning, "--rate", rate, "--spread"]),
            ("small networks, as fast as 128 clients can",
             [*small, "--hosts", host_count, "--rate", 1e6]),
        ]:
            command = cluster.make_ctl_command(*options, "--duration", duration_s)
            command["args"][0] = BIN_DIRECTORY / "../tests/bin/change_load"
            print(f"{host_count} hosts, {label}: {subprocess.check_output(**command)}", end="",
                  flush=True)


def main():
    with prepare_environment(), tempfile.TemporaryDirectory(prefix="overlay-control-") as directory:
        from mock_cluster import Cluster
        cluster = Cluster(Path(directory))
        try:
            measure_changes(cluster.start(member_count=3, controller_count=3),
                            *map(int, sys.argv[1:]))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
