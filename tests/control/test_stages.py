"""Stages, barriers and rollback. The mock hosts also check every assignment that they receive."""
import json
import subprocess

import grpc
from harness import wait_until
from mock_host import GENEVE, STAGES, VXLAN


def get_stage_set(cluster):
    return set(cluster.get_stages().values())


def test_fleet_steps_through_every_stage_up_and_back(cluster):
    cluster.run_ctl("stage", "Contracted", "--all", "--wait")
    assert all(host.assignments == STAGES for host in cluster.hosts.values())
    status = cluster.get_status()
    assert (status["stage"], status["is_settled"]) == ("contracted", True)
    for expected in reversed(STAGES[:-1]):
        cluster.run_ctl("rollback", "--wait")
        assert get_stage_set(cluster) == {expected}


def test_hosts_and_racks_move_alone_within_the_first_three_stages(cluster):
    cluster.run_ctl("stage", "switched", "--rack", "r2", "--wait")
    cluster.run_ctl("stage", "expanded", "--hosts", "h1", "--wait")
    assert list(cluster.get_stages().values()) == ["expanded", "legacy", "switched", "switched"]
    assert "stage legacy..switched, target legacy..switched" in cluster.run_ctl("status")
    assert "cannot coexist" in cluster.run_ctl("stage", "committed", "--hosts", "h3", status=3)
    assert "no host is in rack 'r9'" in cluster.run_ctl("stage", "legacy", "--rack", "r9", status=2)
    assert "'h9': not in the" in cluster.run_ctl("stage", "legacy", "--hosts", "h9", status=2)
    assert "--all" in cluster.run_ctl("stage", "legacy", status=2)


def test_unconfirmed_host_blocks_the_barrier_and_is_named_with_its_error(cluster):
    cluster.hosts["h3"].status.error = "disk full \x1b[2J"
    cluster.hosts["h3"].update(confirms=False)
    output = cluster.run_ctl("stage", "contracted", "--all", "--wait", "--timeout", 3, status=4)
    assert "h3 (error): has not confirmed stage expanded" in output
    assert "disk full \\x1b[2J" in output
    wait_until(lambda: cluster.get_blockers() == {"h3": "error"})
    assert list(cluster.get_stages().values()) == ["switched", "switched", "legacy", "switched"]
    cluster.hosts["h3"].update(confirms=True)
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {"contracted"}


def test_absent_host_blocks_a_rollback_until_it_is_evicted(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.hosts["h4"].stop()
    cluster.run_ctl("rollback", "legacy")
    wait_until(lambda: cluster.get_blockers() == {"h4": "absent"})
    assert cluster.hosts["h1"].stage == "committed"
    evicted = cluster.hosts.pop("h4")
    cluster.run_ctl("evict", "h4", "--wait")
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {"legacy"}
    assert evicted.address not in cluster.hosts["h1"].hosts
    assert cluster.hosts["h1"].find_vm("v4") is None
    cluster.hosts["h4"] = evicted.start()
    wait_until(lambda: evicted.error and evicted.error[0] == grpc.StatusCode.NOT_FOUND)


def test_returning_vxlan_only_build_rolls_the_fleet_back(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.hosts["h2"].stop()
    cluster.hosts["h2"].start(VXLAN)
    wait_until(lambda: list(cluster.get_stages().values())
               == ["switched", "legacy", "switched", "switched"])
    assert "automatic-rollback" in cluster.get_audit_actions()
    wait_until(lambda: cluster.get_blockers() == {"h2": "lacks_geneve"})
    cluster.hosts["h2"].stop()
    cluster.hosts["h2"].start(VXLAN | GENEVE)
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {"switched"}


def test_finalize_separates_the_single_format_builds(cluster):
    def get_refusal(formats):
        host.stop()
        host.start(formats)
        wait_until(lambda: host.error and host.error[0] == grpc.StatusCode.FAILED_PRECONDITION)
        return host.error[1]

    host = cluster.hosts["h1"]
    assert "has not confirmed stage contracted" in cluster.run_ctl("finalize", status=3)
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    assert "is not finalized" in get_refusal(GENEVE)
    assert "h1 (absent)" in cluster.run_ctl("finalize", status=3)
    host.stop()
    host.start(VXLAN | GENEVE)
    cluster.run_ctl("finalize", "--wait")
    cluster.run_ctl("wait")
    assert all(each.status.confirmed_assignment.finalized for each in cluster.hosts.values())
    assert "is finalized" in get_refusal(VXLAN)
    assert "finalized" in cluster.run_ctl("rollback", status=3)
    assert "finalized" in cluster.run_ctl("stage", "committed", "--all", status=3)
    assert get_stage_set(cluster) == {"contracted"}


def test_unmanaged_host_blocks_committed_until_it_is_adopted(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    assert "must first confirm" in cluster.run_ctl("host", "unmanage", "h4", "--dry-run")
    assert "confirmed stage legacy" in cluster.run_ctl("host", "unmanage", "h4", status=3)
    cluster.run_ctl("stage", "legacy", "--hosts", "h4", "--wait")
    cluster.run_ctl("host", "unmanage", "h4", "--wait")
    assert cluster.hosts["h4"].stage == "legacy"
    assert cluster.hosts["h1"].hosts[cluster.hosts["h4"].address].unmanaged
    assert [each["host"] for each in cluster.get_status()["next_stage_blockers"]] == ["h4"]
    cluster.run_ctl("stage", "committed", "--all")
    assert cluster.get_blockers() == {"h4": "unmanaged"}
    cluster.run_ctl("host", "manage", "h4", "--wait")
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {"committed"}
    assert "cannot be unmanaged while" in cluster.run_ctl(
        "host", "add", "h5", "--address", "192.0.2.5", "--unmanaged", status=3)


def test_host_of_an_unfinished_move_is_unmanaged_only_if_it_is_the_old_one_and_absent(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    for host in ["h1", "h3"]:
        for options in [[], ["--dry-run"]]:
            assert "move of VM 'p1'" in cluster.run_ctl("host", "unmanage", host, *options,
                                                        status=3)
        cluster.hosts[host].stop()
    wait_until(lambda: cluster.get_status()["connected_host_count"] == len(cluster.hosts) - 2)
    assert "move of VM 'p1'" in cluster.run_ctl("host", "unmanage", "h3", "--force", status=3)
    cluster.run_ctl("host", "unmanage", "h1", "--force")
    cluster.run_ctl("vm", "move", "p1", "h1", "--cold")
    cluster.run_ctl("host", "unmanage", "h3", "--force")


def test_absent_host_is_unmanaged_only_with_force(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    assert "--force" not in cluster.run_ctl("host", "unmanage", "h4", "--force", status=3)
    cluster.hosts["h4"].stop()
    wait_until(lambda: cluster.get_status()["connected_host_count"] == len(cluster.hosts) - 1)
    assert "--force" in cluster.run_ctl("host", "unmanage", "h4", status=3)
    cluster.run_ctl("host", "unmanage", "h4", "--force")
    wait_until(lambda: cluster.hosts["h1"].hosts[cluster.hosts["h4"].address].unmanaged)


def test_host_added_to_a_contracted_fleet_never_sees_a_low_stage(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    host = cluster.add_host(5).start()
    cluster.run_ctl("host", "add", "h5", "--address", "192.0.2.5", "--wait")
    cluster.run_ctl("wait")
    assert host.assignments == ["committed", "contracted"]


def test_wait_fails_when_another_command_changes_the_target(cluster):
    cluster.hosts["h1"].update(confirms=False)
    with subprocess.Popen(**cluster.make_ctl_command("stage", "switched", "--all", "--wait"),
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as waiter:
        waiter.stdout.readline()
        cluster.run_ctl("rollback", "legacy")
        assert "was changed to legacy" in waiter.stderr.read()
    assert waiter.returncode == 4


def test_status_watch_follows_the_blockers(cluster):
    cluster.hosts["h2"].stop()
    with subprocess.Popen(**cluster.make_ctl_command("status", "--watch", "--json"),
                          stdout=subprocess.PIPE) as watcher:
        try:
            statuses = map(json.loads, watcher.stdout)
            cluster.run_ctl("stage", "committed", "--all")
            assert any([(each["host"], each["reason"]) for each in status["blockers"]]
                       == [("h2", "absent")] for status in statuses)
            assert "h2 (absent): is not connected" in cluster.run_ctl("status")
            cluster.hosts["h2"].start()
            assert any(status["stage"] == "committed" for status in statuses)
        finally:
            watcher.kill()


def test_withdrawn_forced_rollback_waives_no_later_check(cluster):
    hosts = cluster.hosts
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    hosts["h4"].stop()
    cluster.run_ctl("rollback", "legacy", "--force")
    cluster.run_ctl("stage", "switched", "--all")
    hosts["h1"].update(blocked_formats={hosts["h2"].address: VXLAN})
    cluster.run_ctl("stage", "expanded", "--all")
    # The mock would otherwise count as still in its stage.
    hosts["h4"].status.ClearField("confirmed_assignment")
    cluster.run_ctl("evict", "h4")
    wait_until(lambda: hosts["h3"].stage == "expanded")
    assert (hosts["h1"].stage, hosts["h2"].stage) == ("switched", "switched")
