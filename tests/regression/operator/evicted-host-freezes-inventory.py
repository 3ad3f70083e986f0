#!/usr/bin/env python3
"""BK9: an evicted host's certificate still marks the inventory as stale, which blocks the whole
fleet.

h3 is evicted and reused in a staging fleet, whose inventory revision is higher. It then starts
once with its earlier configuration and certificate. --control deletes its state directory before
that start.
"""
import shutil
import time

from operator_fleet import (
    CONTROLLER_ADDRESS,
    IS_CONTROL,
    get_address,
    require_condition,
    run_test,
    wait_until,
)


def run_in_staging_fleet(fleet):
    credentials, endpoint = fleet.directory / "staging-credentials", f"{CONTROLLER_ADDRESS}:7401"
    host_directory = fleet.directory / "h3/host"

    def run_staging_ctl(*arguments):
        fleet.run_ctl("--controller", endpoint, *arguments, credentials=credentials / "operator")

    fleet.run_ctl("credentials", credentials, "--host", "h3")
    fleet.start_controller(
        1, credentials=credentials / "controller", arguments=["--etcd-prefix", "/staging/"]
    )
    run_staging_ctl("host", "add", "h3", "--address", get_address(3))
    for vni in range(100, 110):
        run_staging_ctl("network", "add", f"n{vni}", "--vni", vni)
    shutil.copytree(credentials / "hosts/h3", host_directory, dirs_exist_ok=True)
    fleet.write_config(3, endpoints=[endpoint])
    for name in ("state", "run"):
        shutil.rmtree(fleet.directory / "h3" / name)
    fleet.start_daemon(3)
    require_condition(
        lambda: fleet.get_host_status(3)["saved_revision"] > 10, "h3 saves the staging tables"
    )
    fleet.stop_daemon(3)
    fleet.stop_controller(1)
    shutil.copytree(fleet.credentials / "hosts/h3", host_directory, dirs_exist_ok=True)
    fleet.write_config(3)


def test_evicted_host(fleet):
    fleet.start_fleet(3)
    fleet.stop_daemon(3)
    fleet.run_ctl("evict", "h3", "--wait")
    run_in_staging_fleet(fleet)
    if IS_CONTROL:
        shutil.rmtree(fleet.directory / "h3/state")
    fleet.start_daemon(3, should_wait=False)
    wait_until(lambda: "is not in the inventory" in fleet.read_log("h3"))
    time.sleep(1)
    fleet.stop_daemon(3)

    is_stale = fleet.get_fleet_status()["is_inventory_stale"]
    edit = fleet.run_ctl("vm", "set-tags", "vm1", "5", check=False)
    export = fleet.run_ctl("export", check=False)
    fleet.stop_daemon(2)
    shutil.rmtree(fleet.directory / "h2/state")
    fleet.start_daemon(2, should_wait=False)
    is_live = wait_until(lambda: fleet.get_host_status(2).get("is_live"))
    print(fleet.run_ctl("audit", "--limit", "4").stdout, edit.stdout)
    return (
        is_stale or edit.returncode != 0 or not is_live,
        "after a refused join of the evicted h3: "
        f"is_inventory_stale={is_stale}, vm set-tags exited "
        f"{edit.returncode}, export exited {export.returncode}, "
        f"h2 with an empty disk is_live={is_live}",
    )


run_test(test_evicted_host)
