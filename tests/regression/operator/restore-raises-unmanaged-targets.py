#!/usr/bin/env python3
"""A restore of etcd during a rollout raises the target of every unmanaged host from
`legacy` to `switched`. Aborting the next rollout then leaves its hosts at `switched`.

docs/maintenance.md says that each host's present stage becomes its target. --control leaves out
the restore, and ends the first rollout with `rollback switched`, which changes no target.
"""

from harness import LinuxGuest, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, _ = fleet.create_hosts(3)
    for host in fleet.hosts:
        LinuxGuest(host)
    fleet.join_hosts()

    def start_canary(host):
        fleet.run_overlayctl("rollout", "start", "--bake=24h", f"--canary-hosts={host.name}")
        wait_until(lambda: fleet.get_host_state(host)["confirmed_stage"] == "switched",
                   f"{host.name} has switched")

    start_canary(first)
    fleet.save_backup()
    fleet.wait_for_vm(LinuxGuest(first))
    if is_control:
        fleet.run_overlayctl("rollback", "switched")
    else:
        text = fleet.run_overlayctl("export").stdout
        fleet.restore_etcd()
        fleet.apply_text(text, "--wait", "--skip-absent")
        fleet.run_overlayctl("wait")
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    target = fleet.get_host_state(second)["target"]

    if fleet.get_status()["rollout"]["state"] in ("running", "paused"):
        fleet.run_overlayctl("rollback", "switched")
    start_canary(second)
    print(fleet.run_overlayctl("rollout", "abort", "--wait").output)
    stage = fleet.get_host_state(second)["confirmed_stage"]
    return stage != "legacy", (f"the unmanaged h2 had the target {target}; after its rollout and "
                               f"`rollout abort --wait`, it is at {stage}")


run_scenario(run_test, JoinedFleet)
