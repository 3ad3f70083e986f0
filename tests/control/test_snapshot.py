"""Replicas that start on a store that may be restored, where no host reveals a lost change."""
import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import wait_until
from mock_cluster import TIMEOUT_S
from test_recovery import REJOIN_TIMEOUT_S
from test_restore import start_controllers, start_hosts, stop_hosts_and_controllers

MIN_OUTAGE_DURATION_S = 3


def restart_on_snapshot(cluster, *host_names):
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    start_hosts(cluster, *host_names)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_export_from_a_snapshot_needs_every_host(cluster, is_evicted):
    cluster.save_backup()
    restart_on_snapshot(cluster, "h1", "h2", "h3")
    wait_until(lambda: "(h4) may hold" in cluster.run_ctl("export", status=3))
    cluster.run_ctl("export", "--stale")
    if is_evicted:
        cluster.run_ctl("evict", "h4")
    else:
        start_hosts(cluster, "h4")
    for controller in cluster.controllers:
        wait_until(lambda: "no longer in doubt" in controller.log_path.read_text())
    cluster.run_ctl("export")


def test_start_without_a_restore_waits_until_the_store_is_confirmed(cluster):
    stop_hosts_and_controllers(cluster)
    start_controllers(cluster)
    start_hosts(cluster, "h1", "h2", "h3")
    assert "(h4) may hold" in cluster.run_ctl("export", status=3)
    assert cluster.get_status()["awaited_hosts"] == ["h4"]
    assert "run overlayctl confirm-store" in cluster.run_ctl("status")
    cluster.run_ctl("confirm-store")
    for controller in cluster.controllers:
        cluster.run_ctl("export", controllers=[controller])


@contextlib.contextmanager
def renew_leases(cluster):
    """Keeps the lease of a paused replica from expiring, as a restart of etcd does for 5 s."""
    with contextlib.ExitStack() as stack:
        for lease_id in cluster.run_etcdctl("lease", "list").splitlines()[1:]:
            process = stack.enter_context(subprocess.Popen(
                ["etcdctl", "--endpoints", cluster.members[0].endpoint, "lease", "keep-alive",
                 lease_id], stdout=subprocess.PIPE, env={**os.environ, "ETCDCTL_API": "3"}))
            stack.callback(process.kill)
            assert b"keepalived" in process.stdout.readline()
        yield


def test_confirmation_reaches_a_replica_that_reads_it_at_the_end_of_its_outage(cluster):
    first, second = cluster.controllers
    cluster.hosts["h4"].stop()
    with renew_leases(cluster):
        second.send_signal(signal.SIGSTOP)
        time.sleep(MIN_OUTAGE_DURATION_S + 1)
        command = cluster.make_ctl_command("confirm-store", controllers=[first])
        with subprocess.Popen(**command) as confirmation:
            wait_until(lambda: "confirm-store by" in first.log_path.read_text())
            second.send_signal(signal.SIGCONT)
            assert confirmation.wait(TIMEOUT_S) == 0
    first.kill()
    assert not cluster.get_status(controllers=[second]).get("awaited_hosts")
    assert "waiting for 4 hosts" in second.log_path.read_text()
    cluster.run_ctl("export", controllers=[second])


def test_confirmation_fails_while_a_replica_with_a_lease_does_not_report_it(cluster):
    first, second = cluster.controllers
    with renew_leases(cluster):
        second.send_signal(signal.SIGSTOP)
        output = cluster.run_ctl("confirm-store", "--timeout", 8, controllers=[first], status=1)
    assert "did not report it" in output
    cluster.run_ctl("confirm-store", controllers=[first])


def test_running_replica_vouches_for_the_store_to_one_that_restarts(cluster):
    cluster.hosts["h4"].stop()
    for controller in cluster.controllers:
        controller.kill()
        controller.start()
        cluster.run_ctl("export", controllers=[controller])
        cluster.run_ctl("network", "add", "new", "--vni", 3, controllers=[controller])


@pytest.mark.parametrize("has_command", [False, True])
def test_step_up_from_a_snapshot_needs_every_host_or_a_command(cluster, has_command):
    cluster.hosts["h4"].stop()
    cluster.run_ctl("stage", "switched", "--all")
    cluster.save_backup()
    restart_on_snapshot(cluster, "h4")
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert cluster.hosts["h4"].stage != "switched"
    if has_command:
        cluster.run_ctl("stage", "switched", "--all")
    else:
        start_hosts(cluster, "h1", "h2", "h3")
    wait_until(lambda: cluster.hosts["h4"].stage == "switched")


def test_step_down_from_a_snapshot_needs_no_other_host(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    cluster.hosts["h4"].stop()
    cluster.run_ctl("rollback", "legacy", "--force")
    cluster.save_backup()
    restart_on_snapshot(cluster, "h4")
    wait_until(lambda: cluster.hosts["h4"].stage == "legacy")


def test_apply_without_changes_takes_no_step_from_a_snapshot(cluster, tmp_path):
    inventory_path = tmp_path / "export.toml"
    inventory_path.write_text(cluster.run_ctl("export"))
    cluster.hosts["h4"].stop()
    cluster.run_ctl("stage", "switched", "--all")
    cluster.save_backup()
    restart_on_snapshot(cluster, "h4")
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert "no change" in cluster.run_ctl("apply", str(inventory_path))
    time.sleep(2)
    assert cluster.hosts["h4"].stage != "switched"


def restart_on_snapshot_with_assigned_step(cluster, *command):
    """The snapshot assigns `switched` to h3 and h4, which are at `expanded`. Only they rejoin."""
    cluster.run_ctl("stage", "expanded", "--all", "--wait")
    for name in ("h3", "h4"):
        cluster.hosts[name].stop()
    cluster.run_ctl(*command)
    wait_until(lambda: cluster.hosts["h1"].stage == "switched")
    cluster.save_backup()
    restart_on_snapshot(cluster, "h3", "h4")


def test_stage_command_releases_only_the_steps_of_its_hosts(cluster):
    restart_on_snapshot_with_assigned_step(cluster, "stage", "switched", "--all")
    cluster.run_ctl("stage", "switched", "--hosts", "h3")
    wait_until(lambda: cluster.hosts["h3"].stage == "switched")
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert "switched" not in cluster.hosts["h4"].assignments
    start_hosts(cluster, "h1", "h2")
    wait_until(lambda: cluster.hosts["h4"].stage == "switched")


def test_pause_releases_no_step_of_a_snapshot_and_resume_does(cluster):
    restart_on_snapshot_with_assigned_step(
        cluster, "rollout", "start", "--to", "switched", "--canary", 4, "--bake", "1h",
        "--max-lost-hosts", 4, "--skip-preflight")
    cluster.run_ctl("rollout", "pause")
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert "switched" not in cluster.hosts["h4"].assignments
    cluster.run_ctl("rollout", "resume")
    wait_until(lambda: cluster.hosts["h4"].stage == "switched")


@pytest.mark.parametrize("command", [
    ["network", "add", "new", "--vni", 4], ["network", "remove", "empty"],
    ["host", "add", "kernel", "--address", "192.0.2.99", "--unmanaged"]])
def test_hosts_reveal_a_lost_change_to_none_of_their_tables(cluster, command):
    cluster.run_ctl("network", "add", "empty", "--vni", 3)
    cluster.save_backup()
    revision = int(cluster.read_json(*command)["revision"])
    wait_until(lambda: all(host.revision == revision for host in cluster.hosts.values()),
               timeout_s=10)
    restart_on_snapshot(cluster, "h1")
    assert cluster.get_status()["is_inventory_stale"]


@pytest.mark.parametrize("is_restored", [False, True])
def test_state_directory_tells_a_copied_store_from_an_intact_one(cluster, is_restored):
    (member,) = cluster.members
    controller = cluster.add_controller(options=["--state-directory", cluster.directory])
    position_path = cluster.directory / "position"
    member.kill()
    copy_directory = shutil.copytree(member.data_directory, cluster.directory / "etcd-copy")
    member.start()
    cluster.wait_for_store()
    revision = cluster.read_json("vm", "set-tags", "v1", 66)["revision"]
    wait_until(lambda: position_path.read_text().split()[1] == str(revision))
    stop_hosts_and_controllers(cluster)
    member.kill()
    if is_restored:
        shutil.rmtree(member.data_directory)
        copy_directory.rename(member.data_directory)
    member.start()
    for _ in range(2):
        controller.start()
        cluster.wait_for_store()
        cluster.run_ctl("confirm-store", controllers=[controller])
        output = cluster.run_ctl("export", controllers=[controller], status=3 if is_restored else 0)
        assert ("older than the hosts' tables" if is_restored else "66") in output
        controller.kill()


def test_new_network_needs_every_host_of_a_snapshot(cluster):
    cluster.save_backup()
    restart_on_snapshot(cluster, "h1", "h2", "h3")
    command = ["network", "add", "new", "--vni", 3]
    assert "another network with VNI 3" in cluster.run_ctl(*command, "--timeout", 2, status=3)
    start_hosts(cluster, "h4")
    for controller in cluster.controllers:
        wait_until(lambda: "no longer in doubt" in controller.log_path.read_text())
    cluster.run_ctl(*command)


def test_completion_of_a_rollout_repeats_the_assignments(cluster):
    cluster.run_ctl("rollout", "start", "--canary", 4, "--bake", "1s", "--skip-preflight")
    wait_until(lambda: cluster.get_status()["rollout"]["state"] == "completed")
    wait_until(lambda: cluster.hosts["h4"].assignments[-2:] == ["switched"] * 2, timeout_s=10)
