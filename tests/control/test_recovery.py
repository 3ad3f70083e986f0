"""What the hosts reveal of a lost history, and what the recovery makes of it."""
import base64
import json
import time

import pytest
from harness import wait_until
from test_restore import save_export, start_controllers, start_hosts, stop_hosts_and_controllers


@pytest.mark.parametrize("command", [
    ["rollout", "pause"], ["rollout", "resume", "--max-too-big-rate", 1], ["rollback", "switched"]])
def test_each_host_reveals_a_lost_command_that_changed_no_stage(cluster, command):
    cluster.run_ctl("rollout", "start", "--to", "committed", "--bake", "1h", "--skip-preflight")
    cluster.run_ctl("wait")
    cluster.save_backup()
    epoch = cluster.hosts["h4"].assignment.epoch
    cluster.run_ctl(*command)
    wait_until(lambda: cluster.hosts["h4"].assignment.epoch > epoch)
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    start_hosts(cluster, "h4")
    assert cluster.get_status()["rollout"]["state"] == "aborted"


def test_restore_does_not_revive_a_withdrawn_target(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    cluster.hosts["h4"].stop()
    wait_until(lambda: cluster.get_status()["absent_hosts"])
    cluster.run_ctl("stage", "committed", "--all")
    cluster.save_backup()
    epoch = cluster.hosts["h1"].assignment.epoch
    cluster.run_ctl("stage", "switched", "--all")
    wait_until(lambda: cluster.hosts["h1"].assignment.epoch > epoch)
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    start_hosts(cluster)
    cluster.run_ctl("wait")
    assert set(cluster.get_stages().values()) == {"switched"}


@pytest.mark.parametrize("disk_stage, stage, expected_stage, join_order", [
    ("expanded", "contracted", "committed", ["h4", "h1", "h2", "h3"]),
    ("contracted", "legacy", "switched", ["h1", "h2", "h3", "h4"])])
def test_host_with_a_disk_from_after_the_backup_does_not_move_the_others(
        cluster, disk_stage, stage, expected_stage, join_order):
    cluster.save_backup()
    cluster.run_ctl("stage", disk_stage, "--all", "--wait")
    old_assignment = cluster.hosts["h4"].assignment
    cluster.run_ctl("stage", stage, "--all", "--wait")
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    # It confirms nothing at first, because the mocks check each other's confirmed stages.
    cluster.hosts["h4"].status.Clear()
    cluster.hosts["h4"].update(assignment=old_assignment, confirms=False)
    start_hosts(cluster, *join_order)
    wait_until(lambda: cluster.hosts["h4"].assignments[-1] == expected_stage)
    cluster.hosts["h4"].update(confirms=True)
    cluster.run_ctl("wait")
    assert cluster.get_stages() == {"h1": stage, "h2": stage, "h3": stage, "h4": expected_stage}


REJOIN_TIMEOUT_S = 3


def test_new_replica_gives_the_hosts_time_to_reveal_a_restore(cluster):
    cluster.hosts["h4"].stop()
    cluster.run_ctl("stage", "switched", "--all")
    wait_until(lambda: cluster.hosts["h1"].stage == "switched")
    stop_hosts_and_controllers(cluster)
    start_controllers(cluster)
    start_hosts(cluster, "h4")
    time.sleep(REJOIN_TIMEOUT_S + 1)
    assert cluster.hosts["h4"].stage == "legacy"
    cluster.run_ctl("confirm-store")
    wait_until(lambda: cluster.hosts["h4"].stage == "switched")

    stop_hosts_and_controllers(cluster)
    start_time = time.monotonic()
    start_controllers(cluster)
    assert "may hold changes" in cluster.run_ctl("export", status=3)
    assert time.monotonic() - start_time >= REJOIN_TIMEOUT_S


def restore_until_stale(cluster):
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and not status["is_recovering"])


def test_every_entry_ends_replicas_that_read_only_schema_version_1(cluster):
    def list_versions():
        entries = json.loads(cluster.run_etcdctl("get", "/overlay/log/", "--prefix", "-w", "json"))
        # schema_version is the first field of a LogEntry.
        return {base64.b64decode(entry["value"])[1] for entry in entries["kvs"]}

    assert list_versions() == {2}


def test_move_of_the_backup_that_no_host_reports_on_needs_force(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    cluster.save_backup()
    cluster.run_ctl("vm", "set-tags", "v2", 66, "--wait")
    current_inventory = save_export(cluster)
    members = ["h1", "h2", "h3"]
    for name in members:
        cluster.hosts[name].stop()
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and status["absent_hosts"] == members)
    assert "vm 'p1': at the backup it was moving from host 'h1'" in cluster.run_ctl(
        "apply", current_inventory, "--timeout", 10, status=3)
    cluster.run_ctl("apply", current_inventory, "--force")
    start_hosts(cluster, *members)
    cluster.run_ctl("wait")


def test_recovery_reuses_a_vni_once_its_hosts_have_shown_newer_tables(cluster):
    cluster.save_backup()
    cluster.run_ctl("network", "remove", "pair", "--with-vms", "--wait")
    cluster.run_ctl("network", "add", "blue", "--vni", 2, "--wait")
    current_inventory = save_export(cluster)
    cluster.hosts["h2"].stop()
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and status["absent_hosts"] == ["h2"]
               and cluster.get_blockers() == {"h2": "needs_readback"})
    assert "host 'h2' may still have" in cluster.run_ctl(
        "apply", current_inventory, "--timeout", 3, status=3)
    start_hosts(cluster, "h2")
    cluster.run_ctl("apply", current_inventory, "--wait")


@pytest.mark.parametrize("is_move_over", [False, True])
def test_hosts_that_rejoin_after_the_recovery_decide_on_a_move(cluster, is_move_over):
    hosts = cluster.hosts
    cluster.save_backup()
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    wait_until(lambda: hosts["h2"].find_vm("p1").next_host_address)
    for name in ("h1", "h2", "h3"):
        if name == "h2" and is_move_over:
            cluster.run_ctl("vm", "move", "p1", "h3", "--cold")
            wait_until(lambda: not hosts["h2"].find_vm("p1").next_host_address)
        hosts[name].stop()
    export_path = save_export(cluster)
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and status["absent_hosts"] == ["h1", "h2", "h3"])
    cluster.run_ctl("apply", export_path)
    start_hosts(cluster, "h1")
    assert hosts["h1"].find_vm("p1").host_address == hosts["h1"].address
    start_hosts(cluster, "h2")
    vm = hosts["h2"].find_vm("p1")
    assert (vm.host_address, vm.next_host_address) == (
        (hosts["h3"].address, 0) if is_move_over else (hosts["h1"].address, hosts["h3"].address))


def recover_without_hosts(cluster):
    """Restores the backup and applies the current export, while h1 to h3 are stopped."""
    export_path = save_export(cluster)
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and status["absent_hosts"] == ["h1", "h2", "h3"])
    cluster.run_ctl("apply", export_path)


def test_move_survives_an_added_vm_and_a_host_that_missed_it(cluster):
    hosts = cluster.hosts
    cluster.save_backup()
    hosts["h2"].stop()
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait", "--skip-absent")
    for name in ("h1", "h3"):
        wait_until(lambda: hosts[name].find_vm("p1").next_host_address)
        hosts[name].stop()
    recover_without_hosts(cluster)
    network_name = hosts["h1"].networks[hosts["h1"].find_vm("p1").vni].name
    cluster.run_ctl("vm", "add", "added", "--network", network_name, "--host", "h2",
                    "--mac", "02:00:00:00:77:01")
    start_hosts(cluster, "h2", "h1")
    vm = hosts["h1"].find_vm("p1")
    assert (vm.host_address, vm.next_host_address) == (hosts["h1"].address, hosts["h3"].address)


@pytest.mark.parametrize("is_armed_again, join_order",
                         [(True, ["h1", "h2"]), (False, ["h2", "h1"])])
def test_later_tables_decide_on_a_move_of_an_outdated_host(cluster, is_armed_again, join_order):
    hosts = cluster.hosts
    cluster.save_backup()
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    hosts["h1"].stop()
    wait_until(lambda: "h1" in cluster.get_status()["absent_hosts"])
    cluster.run_ctl("vm", "move", "p1", "h1" if is_armed_again else "h3", "--cold")
    wait_until(lambda: not hosts["h2"].find_vm("p1").next_host_address)
    if is_armed_again:
        cluster.run_ctl("vm", "move", "p1", "h3", "--force")
        wait_until(lambda: hosts["h2"].find_vm("p1").next_host_address)
    expected = hosts["h2"].find_vm("p1")
    for name in ("h2", "h3"):
        hosts[name].stop()
    recover_without_hosts(cluster)
    start_hosts(cluster, *join_order)
    cluster.run_ctl("vm", "set-tags", "p1", 66, "--wait", "--skip-absent")
    vm = hosts["h2"].find_vm("p1")
    assert (vm.host_address, vm.next_version) == (expected.host_address, expected.next_version)
