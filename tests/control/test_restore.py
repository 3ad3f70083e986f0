"""Restores of etcd, recoveries without a backup, and the store's own writes."""
import shutil
import time

import grpc
import pytest
from harness import wait_until
from mock_cluster import remove_export_marker
from mock_host import GENEVE
from tcp_relay import TcpRelay

PREFACE_SIZE = 24
FRAME_HEADER_SIZE = 9
MESSAGE_HEADER_SIZE = 5


def stop_hosts_and_controllers(cluster):
    for host in cluster.hosts.values():
        host.stop()
    for controller in cluster.controllers:
        controller.kill()


def start_controllers(cluster):
    for controller in cluster.controllers:
        controller.start()
        cluster.get_status(controllers=[controller])


def start_hosts(cluster, *names):
    for name in names or cluster.hosts:
        host = cluster.hosts[name].start()
        wait_until(lambda: host.endpoint or host.error)


def save_export(cluster):
    path = cluster.directory / "current.toml"
    path.write_text(cluster.run_ctl("export"))
    return path


def test_restarts_and_a_checkpoint_are_not_taken_for_a_restore(cluster):
    cluster.hosts["h4"].stop()
    for tag in range(3):
        for controller in cluster.controllers:
            controller.kill()
        start_controllers(cluster)
        cluster.run_ctl("vm", "set-tags", "v1", tag, "--wait", "--skip-absent")
        cluster.run_ctl("stage", ["expanded", "switched"][tag % 2], "--hosts", "h1", "--wait")
    cluster.run_ctl("confirm-store")
    for tag in range(9):
        apply_large_inventory(cluster, tag)
    wait_until(lambda: cluster.run_etcdctl("get", "/overlay/checkpoint", "--keys-only").count("\n"))
    stop_hosts_and_controllers(cluster)
    start_controllers(cluster)
    start_hosts(cluster)
    cluster.run_ctl("wait")
    assert "detect-restore" not in cluster.get_audit_actions()
    # The checkpoint has kept the IDs.
    assert all(host.assignment.epoch_history_id for host in cluster.hosts.values())


def apply_large_inventory(cluster, tag, network_count=260):
    """Rewrites about 4 kB of rules for each network. They reach no host."""
    path = cluster.write_inventory(cluster.inventory)
    rules = f'{{source_tag={2**31 + tag},destination_tag={2**31},action="allow"}},' * 250
    path.write_text(path.read_text() + "".join(
        f'[[network]]\nname = "n{vni}"\nvni = {vni}\nrules = [{rules}]\n'
        for vni in range(10, 10 + network_count)))
    cluster.run_ctl("apply", path)


def test_replica_reads_the_log_in_pages_after_a_failed_read(make_cluster):
    cluster = make_cluster(controller_count=1).start_fleet(2)
    with TcpRelay(cluster.members[0].endpoint) as relay:
        controller = cluster.add_controller([relay.endpoint])
        relay.pause()
        for index in range(12):
            cluster.run_ctl("network", "add", f"n{index}", "--vni", 100 + index,
                            controllers=cluster.controllers[:1])
        wait_until(lambda: "the store is unavailable" in controller.log_path.read_text())
        relay.resume()
        exports = {cluster.run_ctl("export", controllers=[each]) for each in cluster.controllers}
        assert len(exports) == 1 and "n11" in exports.pop()


def test_chunks_are_read_in_separate_requests(cluster):
    for tag in range(2):
        apply_large_inventory(cluster, tag, network_count=400)
    keys = cluster.run_etcdctl("get", "/overlay/chunk/", "--prefix", "--keys-only").split()
    assert len(keys) >= 4
    with TcpRelay(cluster.members[0].endpoint) as relay:
        cluster.add_controller([relay.endpoint])
        requests = b"".join(relay.request_streams)
    assert all(key.encode() in requests for key in keys)


def test_checkpoint_deletes_the_chunks_that_it_replaces(cluster):
    for tag in range(18):
        apply_large_inventory(cluster, tag)

    def count_chunked_entries():
        keys = cluster.run_etcdctl("get", "/overlay/chunk/", "--prefix", "--keys-only").split()
        return len({key.rsplit("/", 1)[0] for key in keys})

    # The checkpoint, two entries before it, and fewer than the 9 that start the next one.
    wait_until(lambda: count_chunked_entries() <= 11)
    inventory = cluster.run_ctl("export")
    stop_hosts_and_controllers(cluster)
    start_controllers(cluster)
    assert cluster.run_ctl("export", "--stale") == inventory


@pytest.mark.parametrize("change_count", [1, 5])
def test_changes_before_the_hosts_rejoin_do_not_hide_a_restore(cluster, change_count):
    cluster.save_backup()
    cluster.run_ctl("vm", "set-tags", "v1", 66, "--wait")
    current_inventory = save_export(cluster)
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    for index in range(change_count):
        cluster.run_ctl("vm", "set-tags", "v2", 100 + index)
    start_hosts(cluster, "h1", "h2", "h3")
    assert cluster.get_status()["is_inventory_stale"]

    cluster.run_ctl("apply", current_inventory, "--wait", "--skip-absent")
    assert cluster.get_blockers() == {"h4": "needs_readback"}
    add_network = ["network", "add", "blue", "--vni", 200]
    assert "quarantined" in cluster.run_ctl(*add_network, "--timeout", 3, status=3)
    # Its tables are those of the lost history, which the recovery has replaced.
    start_hosts(cluster, "h4")
    cluster.run_ctl(*add_network, "--wait")
    assert cluster.get_audit_actions().count("detect-restore") == 1
    assert all(host.find_vm("v1").tags == [66] for host in cluster.hosts.values())


def test_stale_inventory_refuses_every_stage_command(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.save_backup()
    cluster.run_ctl("vm", "set-tags", "v1", 66, "--wait")
    cluster.restore_backup()
    wait_until(lambda: (status := cluster.get_status())["is_inventory_stale"]
               and not status["is_recovering"])
    for command in [["stage", "committed", "--all"], ["rollback"], ["rollout", "resume"],
                    ["rollout", "start", "--skip-preflight"], ["finalize"]]:
        assert "apply the current inventory" in cluster.run_ctl(*command, status=3)


def test_step_that_the_restored_store_took_alone_is_withdrawn(cluster):
    cluster.save_backup()
    cluster.run_ctl("vm", "set-tags", "v1", 66, "--wait")
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    cluster.run_ctl("stage", "switched", "--all")
    start_hosts(cluster)
    wait_until(lambda: cluster.get_status()["is_settled"])
    assert all(set(host.assignments) == {"legacy"} for host in cluster.hosts.values())


def test_restore_does_not_revive_a_paused_rollout(cluster):
    cluster.run_ctl("rollout", "start", "--bake", "1h", "--skip-preflight")
    wait_until(lambda: cluster.hosts["h1"].stage == "switched")
    cluster.save_backup()
    cluster.run_ctl("rollout", "pause")
    for controller in cluster.controllers:
        cluster.get_status(controllers=[controller])
    cluster.restore_backup()
    wait_until(lambda: cluster.get_status()["rollout"]["state"] == "aborted")


@pytest.mark.parametrize("backup_stage, stage, expected_stage", [
    ("legacy", "contracted", "committed"), ("contracted", "legacy", "switched")])
def test_host_with_an_empty_disk_does_not_move_the_others(cluster, backup_stage, stage,
                                                          expected_stage):
    cluster.run_ctl("stage", backup_stage, "--all", "--wait")
    cluster.save_backup()
    cluster.run_ctl("stage", stage, "--all", "--wait")
    stop_hosts_and_controllers(cluster)
    cluster.restore_backup()
    start_controllers(cluster)
    cluster.hosts["h4"].assignment = None
    start_hosts(cluster)
    cluster.run_ctl("wait")
    assert cluster.get_stages() == {"h1": stage, "h2": stage, "h3": stage, "h4": expected_stage}


def test_export_ends_a_restore_across_an_exemption_and_finalize(cluster):
    cluster.run_ctl("host", "add", "gateway", "--address", "192.0.2.99", "--unmanaged")
    cluster.save_backup()
    cluster.run_ctl("host", "set", "gateway", "--exempt", "true")
    cluster.run_ctl("vm", "set-tags", "v1", 66)
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.run_ctl("finalize", "--wait")
    current_inventory = save_export(cluster)
    cluster.restore_backup()
    wait_until(lambda: cluster.get_status()["is_finalized"])
    cluster.run_ctl("apply", current_inventory, "--wait")
    cluster.run_ctl("wait")
    assert cluster.export_entries() == remove_export_marker(current_inventory.read_text())
    assert set(cluster.get_stages().values()) == {"contracted"}


def test_apply_to_an_empty_store_before_the_hosts_rejoin_keeps_their_stage(cluster):
    cluster.run_ctl("stage", "expanded", "--all", "--wait")
    current_inventory = save_export(cluster)
    stop_hosts_and_controllers(cluster)
    cluster.members[0].kill()
    shutil.rmtree(cluster.members[0].data_directory)
    cluster.members[0].start()
    start_controllers(cluster)
    # This gives the store the hosts' own revision, 1.
    cluster.run_ctl("apply", current_inventory)
    start_hosts(cluster)
    assert cluster.get_status()["is_inventory_stale"]
    cluster.run_ctl("apply", current_inventory, "--wait")
    cluster.run_ctl("wait")
    assert set(cluster.get_stages().values()) == {"expanded"}


@pytest.mark.parametrize("cause", ["address", "build"])
def test_refused_host_of_another_fleet_reveals_no_restore(cluster, cause):
    host = cluster.hosts["h4"]
    host.stop()
    host.revision = 50
    host.assignment.revision_history_id = 7
    if cause == "address":
        host.address += 100
    else:
        host.formats = GENEVE
    start_hosts(cluster, "h4")
    assert host.error and not cluster.get_status()["is_inventory_stale"]


def list_messages(stream):
    """The gRPC messages in the bytes that an HTTP/2 client has sent."""
    offset = PREFACE_SIZE
    while header := stream[offset:offset + FRAME_HEADER_SIZE]:
        start = offset + FRAME_HEADER_SIZE
        offset = start + int.from_bytes(header[:3], "big")
        if header[3:4] == b"\0":
            yield stream[start + MESSAGE_HEADER_SIZE:offset]


def test_late_copy_of_a_presence_write_changes_nothing(make_cluster):
    cluster = make_cluster(controller_count=1)
    cluster.controllers.pop().kill()
    with TcpRelay(cluster.members[0].endpoint) as relay:
        cluster.add_controller([relay.endpoint])
        cluster.start_fleet(2)
        writes = [message for stream in relay.request_streams
                  for message in list_messages(bytes(stream)) if b"/presence/" in message]
        assert writes
        cluster.hosts["h2"].stop()
        wait_until(lambda: cluster.get_status()["absent_hosts"] == ["h2"])
        with grpc.insecure_channel(cluster.members[0].endpoint) as channel:
            for write in writes:
                channel.unary_unary("/etcdserverpb.KV/Txn")(write)
        time.sleep(1)
        assert cluster.get_status()["absent_hosts"] == ["h2"]
