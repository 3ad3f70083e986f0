"""Changes that a restore loses while the hosts that hold them are absent."""
import shutil
import signal
import time

import pytest
from harness import wait_until
from test_recovery import REJOIN_TIMEOUT_S
from test_restore import start_controllers, start_hosts, stop_hosts_and_controllers
from test_snapshot import restart_on_snapshot, restart_on_snapshot_with_assigned_step


def test_replica_with_a_lost_position_begins_the_recovery_for_all(cluster):
    controller = cluster.add_controller(options=["--state-directory", cluster.directory])
    cluster.save_backup()
    for host in cluster.hosts.values():
        host.stop()
    revision = cluster.read_json("vm", "set-tags", "v1", 66)["revision"]
    wait_until(lambda: (cluster.directory / "position").read_text().split()[1] == str(revision))
    restart_on_snapshot(cluster)
    controller.kill()
    assert cluster.get_status(controllers=cluster.controllers[:1])["is_inventory_stale"]


def test_position_from_another_fleet_begins_no_recovery(cluster):
    (cluster.directory / "position").write_text("9000 9000 7 9000 7 7\n")
    controller = cluster.add_controller(options=["--state-directory", cluster.directory])
    wait_until(lambda: "no longer in doubt" in controller.log_path.read_text())
    cluster.run_ctl("export", controllers=[controller])
    assert "detect-restore" not in cluster.get_audit_actions()


def test_eviction_of_the_absent_hosts_releases_no_step_of_a_snapshot(cluster):
    restart_on_snapshot_with_assigned_step(cluster, "stage", "switched", "--all")
    for name in ("h1", "h2"):
        cluster.run_ctl("evict", name)
    for controller in cluster.controllers:
        wait_until(lambda: "no longer in doubt" in controller.log_path.read_text())
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert "switched" not in cluster.hosts["h4"].assignments
    cluster.run_ctl("stage", "switched", "--all", "--wait")


def test_eviction_during_a_rollback_keeps_it_and_releases_no_step_up(cluster):
    cluster.run_ctl("stage", "expanded", "--all", "--wait")
    cluster.run_ctl("stage", "switched", "--hosts", "h3", "--wait")
    for name in ("h3", "h4"):
        cluster.hosts[name].stop()
    wait_until(lambda: cluster.get_status()["absent_hosts"] == ["h3", "h4"])
    cluster.run_ctl("stage", "expanded", "--hosts", "h3")
    cluster.run_ctl("stage", "switched", "--hosts", "h4")
    cluster.save_backup()
    restart_on_snapshot(cluster, "h2")
    cluster.run_ctl("evict", "h1")
    start_hosts(cluster, "h3", "h4")
    wait_until(lambda: not cluster.get_status()["awaited_hosts"])
    cluster.run_ctl("wait")
    assert cluster.hosts["h3"].stage == "expanded"
    assert "switched" not in cluster.hosts["h4"].assignments


def restart_on_copy(cluster, make_lost_change):
    """Copies etcd's data directory, calls `make_lost_change`, and restarts without any host."""
    (member,) = cluster.members
    member.send_signal(signal.SIGSTOP)
    copy_directory = shutil.copytree(member.data_directory, cluster.directory / "etcd-copy")
    member.send_signal(signal.SIGCONT)
    make_lost_change()
    stop_hosts_and_controllers(cluster)
    member.kill()
    shutil.rmtree(member.data_directory)
    copy_directory.rename(member.data_directory)
    member.start()
    start_controllers(cluster)


def test_replicas_without_a_saved_position_do_not_export_a_copied_store(cluster):
    restart_on_copy(cluster, lambda: cluster.run_ctl("vm", "set-tags", "v1", 66, "--wait"))
    for controller in cluster.controllers:
        assert "may hold changes" in cluster.run_ctl("export", controllers=[controller], status=3)


def test_host_that_missed_a_lost_pause_takes_no_step_of_a_copied_store(cluster):
    cluster.hosts["h4"].stop()
    cluster.run_ctl("rollout", "start", "--canary", 4, "--bake", "1h", "--max-lost-hosts", 4,
                    "--skip-preflight")
    wait_until(lambda: cluster.hosts["h1"].stage == "switched")
    restart_on_copy(cluster, lambda: cluster.run_ctl("rollout", "pause"))
    start_hosts(cluster, "h4")
    time.sleep(2 * REJOIN_TIMEOUT_S)
    assert cluster.hosts["h4"].stage == "legacy"


def test_rollout_does_not_start_on_the_targets_of_a_snapshot(cluster):
    restart_on_snapshot_with_assigned_step(cluster, "stage", "switched", "--hosts", "h1,h4")
    command = ["rollout", "start", "--canary", 1, "--bake", "1h", "--skip-preflight"]
    assert "may have been withdrawn" in cluster.run_ctl(*command, "--timeout", 2, status=3)
    assert "switched" not in cluster.hosts["h4"].assignments
    cluster.run_ctl("stage", "expanded", "--all")
    cluster.run_ctl(*command)


@pytest.mark.parametrize("is_absent_at_edit", [False, True])
def test_other_hosts_hold_a_revision_that_its_host_missed(make_cluster, is_absent_at_edit):
    cluster = make_cluster(controller_count=1).start_fleet(8)
    cluster.run_ctl("network", "add", "solo", "--vni", 77)
    cluster.run_ctl("vm", "add", "s1", "--network", "solo", "--host", "h1",
                    "--mac", "02:00:00:00:77:01", "--wait")
    affected_host = cluster.hosts["h1"]
    # A witness of h1 would get the revision in any case.
    for name in cluster.hosts.keys() - {"h1", "h8"}:
        cluster.hosts[name].stop()
    if is_absent_at_edit:
        affected_host.stop()
    else:
        affected_host.update(saves=False)
    wait_until(lambda: len(cluster.get_status()["absent_hosts"]) == 6 + is_absent_at_edit)
    revision = int(cluster.read_json("vm", "set-tags", "s1", 66)["revision"])
    if not is_absent_at_edit:
        wait_until(lambda: affected_host.revision == revision)
        assert cluster.hosts["h8"].revision < revision
        affected_host.stop()
    wait_until(lambda: cluster.hosts["h8"].revision == revision, timeout_s=10)
