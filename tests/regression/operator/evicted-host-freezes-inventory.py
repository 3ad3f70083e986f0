#!/usr/bin/env python3
"""BK9: an evicted host's certificate still marks the inventory as stale, which blocks the whole
fleet.

h3 is evicted and reused in a staging fleet, whose inventory revision is higher. It then starts
once with its earlier configuration and certificate. --control deletes its state directory before
that start.
"""
import shutil
import time

from harness import CONTROLLER_ADDRESS, IS_CONTROL, poll_until, run_scenario, wait_until
from operator_setup import OperatorFleet, get_address


def run_in_staging_fleet(fleet):
    credentials, endpoint = fleet.directory / "staging-credentials", f"{CONTROLLER_ADDRESS}:7401"
    host_directory = fleet.directory / "h3/host"

    def run_staging_ctl(*arguments):
        fleet.run_overlayctl(
            "--controller", endpoint, *arguments,
            env={**fleet.environment, "OVERLAY_CREDENTIALS": str(credentials / "operator")},
        )

    fleet.run_overlayctl("credentials", credentials, "--host", "h3")
    fleet.start_controller(
        1, credentials=credentials / "controller", options=["--etcd-prefix", "/staging/"]
    )
    run_staging_ctl("host", "add", "h3", "--address", get_address(3))
    for vni in range(100, 110):
        run_staging_ctl("network", "add", f"n{vni}", "--vni", vni)
    shutil.copytree(credentials / "hosts/h3", host_directory, dirs_exist_ok=True)
    fleet.get_host(3).write_config(endpoints=[endpoint])
    for name in ("state", "run"):
        shutil.rmtree(fleet.directory / "h3" / name)
    fleet.get_host(3).start_daemon()
    wait_until(
        lambda: fleet.get_host(3).get_status()["saved_revision"] > 10, "h3 saves the staging tables"
    )
    fleet.get_host(3).stop_daemon()
    fleet.stop_controller(1)
    shutil.copytree(fleet.credentials / "hosts/h3", host_directory, dirs_exist_ok=True)
    fleet.get_host(3).write_config()


def test_evicted_host(fleet):
    fleet.start_fleet(3)
    fleet.get_host(3).stop_daemon()
    fleet.run_overlayctl("evict", "h3", "--wait")
    run_in_staging_fleet(fleet)
    if IS_CONTROL:
        shutil.rmtree(fleet.directory / "h3/state")
    fleet.get_host(3).start_daemon(waits=False)
    poll_until(lambda: "is not in the inventory" in fleet.get_host("h3").read_log(), 10)
    time.sleep(1)
    fleet.get_host(3).stop_daemon()

    is_stale = fleet.get_status()["is_inventory_stale"]
    edit = fleet.run_overlayctl("vm", "set-tags", "vm1", "5", check=False)
    export = fleet.run_overlayctl("export", check=False)
    fleet.get_host(2).stop_daemon()
    shutil.rmtree(fleet.directory / "h2/state")
    fleet.get_host(2).start_daemon(waits=False)
    is_live = poll_until(lambda: fleet.get_host(2).get_status().get("is_live"), 10)
    print(fleet.run_overlayctl("audit", "--limit", "4").output, edit.output)
    return (
        is_stale or edit.returncode != 0 or not is_live,
        "after a refused join of the evicted h3: "
        f"is_inventory_stale={is_stale}, vm set-tags exited "
        f"{edit.returncode}, export exited {export.returncode}, "
        f"h2 with an empty disk is_live={is_live}",
    )


run_scenario(test_evicted_host, OperatorFleet)
