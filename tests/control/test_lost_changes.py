"""Changes that a restore loses while the hosts that hold them are absent."""
import time

import pytest
from control_cluster import wait_until
from test_recovery import REJOIN_TIMEOUT_S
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
    wait_until(lambda: "has rejoined or left" in controller.log_path.read_text())
    cluster.run_ctl("export", controllers=[controller])
    assert "detect-restore" not in cluster.get_audit_actions()


def test_eviction_of_the_absent_hosts_releases_no_step_of_a_snapshot(cluster):
    restart_on_snapshot_with_assigned_step(cluster, "stage", "switched", "--all")
    for name in ("h1", "h2"):
        cluster.run_ctl("evict", name)
    for controller in cluster.controllers:
        wait_until(lambda: "has rejoined or left" in controller.log_path.read_text())
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert "switched" not in cluster.hosts["h4"].assignments
    cluster.run_ctl("stage", "switched", "--all", "--wait")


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
    wait_until(lambda: cluster.hosts["h8"].revision == revision, 10)
