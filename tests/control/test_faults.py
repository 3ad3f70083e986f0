"""Failures of controllers and of etcd."""
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from mock_cluster import remove_export_marker
from mock_host import STAGES, open_channel
from schema import operator_api_pb2
from tcp_relay import TcpRelay


def add_vm(cluster, number, **options):
    return cluster.run_ctl("vm", "add", f"x{number}", "--network", "wide", "--host", "h1", "--mac",
                           f"{0x060000000000 + number:012x}", **options)


def test_rollout_continues_after_every_controller_was_killed(cluster):
    cluster.hosts["h1"].update(confirms=False)
    cluster.run_ctl("stage", "contracted", "--all")
    for controller in cluster.controllers:
        controller.kill()
    cluster.hosts["h1"].update(confirms=True)
    cluster.controllers[1].start()
    cluster.run_ctl("wait")
    assert set(cluster.get_stages().values()) == {"contracted"}


def test_controller_started_before_etcd_becomes_ready(cluster):
    for service in cluster.controllers + cluster.members:
        service.kill()
    cluster.controllers[0].start()
    time.sleep(1)
    cluster.members[0].start()
    cluster.run_ctl("wait")


def test_no_acknowledged_change_is_lost_while_members_and_controllers_fail(make_cluster):
    cluster = make_cluster(member_count=3, controller_count=3).start_fleet(6)
    is_done = False

    def add_vms(first_number):
        numbers = []
        while not is_done:
            numbers.append(first_number + len(numbers))
            add_vm(cluster, numbers[-1], controllers=random.sample(cluster.controllers, 3))
        return numbers

    def change_stages():
        generator = random.Random(1)
        while not is_done:
            cluster.run_ctl("stage", generator.choice(STAGES), "--all",
                            controllers=generator.sample(cluster.controllers, 3))

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(add_vms, first_number) for first_number in [0, 100000]]
        stage_changer = executor.submit(change_stages)
        try:
            for member, controller in zip(cluster.members, cluster.controllers):
                for service in [member, controller]:
                    service.kill()
                    time.sleep(1.5)
                    service.start()
            for service in [cluster.controllers[0], cluster.members[0]]:
                service.send_signal(signal.SIGSTOP)
                time.sleep(3)
                service.send_signal(signal.SIGCONT)
        finally:
            is_done = True
        stage_changer.result()
        expected = {f"x{number}" for writer in writers for number in writer.result()}
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.run_ctl("wait")
    assert len(expected) > 2
    for host in cluster.hosts.values():
        assert {name for name in host.get_vm_names() if name.startswith("x")} == expected


def test_nothing_changes_without_a_quorum(make_cluster):
    cluster = make_cluster(member_count=3).start_fleet(2)
    for member in cluster.members[1:]:
        member.kill()
    output = cluster.run_ctl("stage", "switched", "--all", "--timeout", 3, status=1)
    assert "no controller answered" in output
    wait_until(lambda: all(host.endpoint is None for host in cluster.hosts.values()))
    assert not cluster.get_status(status=1)["is_store_available"]
    assert set(cluster.get_stages().values()) == {"legacy"}
    cluster.members[1].start()
    cluster.run_ctl("stage", "switched", "--all", "--wait")


def test_lagging_replica_neither_commits_nor_serves_its_old_state(make_cluster):
    cluster = make_cluster(controller_count=1)
    with TcpRelay(cluster.members[0].endpoint) as relay:
        current, lagging = cluster.controllers[0], cluster.add_controller([relay.endpoint])
        cluster.start_fleet(2)
        relay.pause()
        cluster.run_ctl("stage", "committed", "--all", "--wait", controllers=[current])
        add_vm(cluster, 1, controllers=[current])
        cluster.run_ctl("wait", controllers=[current])

        host = cluster.hosts["h1"]
        host.stop()
        host.endpoints = [lagging.endpoint]
        message_count = len(host.updates) + len(host.assignments)
        host.start()
        wait_until(lambda: host.error)
        assert len(host.updates) + len(host.assignments) == message_count

        # The replica's last known state, in which all hosts are at legacy, permits this.
        with subprocess.Popen(
                **cluster.make_ctl_command("stage", "legacy", "--hosts", "h2",
                                           controllers=[lagging]), stderr=subprocess.PIPE) as stale:
            time.sleep(0.5)
            relay.resume()
            assert "cannot coexist with target committed" in stale.stderr.read()
        wait_until(lambda: host.endpoint == lagging.endpoint)
        assert host.stage == "committed" and host.find_vm("x1")


def test_repeated_request_takes_effect_once(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    request = operator_api_pb2.ChangeRequest(request_id=7, roll_back={}).SerializeToString()
    responses = set()
    for controller in cluster.controllers * 2:
        with open_channel(controller.endpoint, cluster.credentials / "operator") as channel:
            responses.add(channel.unary_unary("/overlay.schema.v1.OperatorApi/MakeChange")(request))
    assert len(responses) == 1
    assert cluster.get_status()["target"] == "committed"


@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_restored_backup_stops_the_rollout_and_withholds_old_tables(cluster, restarts_controllers):
    cluster.run_ctl("stage", "expanded", "--all", "--wait")
    cluster.save_backup()
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    add_vm(cluster, 1)
    cluster.run_ctl("vm", "move", "p1", "h3", "--cold", "--wait")
    cluster.run_ctl("wait")
    current_inventory = cluster.directory / "current.toml"
    current_inventory.write_text(cluster.run_ctl("export"))
    cluster.hosts["h4"].stop()
    for controller in cluster.controllers if restarts_controllers else []:
        controller.kill()
    cluster.restore_backup()
    for controller in cluster.controllers if restarts_controllers else []:
        controller.start()

    wait_until(lambda: cluster.get_blockers() == {"h4": "needs_readback"})
    assert "must first rejoin" in cluster.run_ctl("stage", "legacy", "--all", status=3)
    assert "apply the current inventory" in add_vm(cluster, 2, status=3)
    assert "--stale" in cluster.run_ctl("export", status=3)
    assert "x1" not in cluster.run_ctl("export", "--stale")
    cluster.hosts["h4"].start()
    wait_until(lambda: cluster.get_status()["is_settled"])
    status = cluster.get_status()
    assert (status["stage"], status["target"]) == ("contracted", "contracted")
    assert status["is_inventory_stale"]
    assert all(host.find_vm("x1") for host in cluster.hosts.values())

    cluster.run_ctl("apply", current_inventory, "--wait")
    assert cluster.get_status()["moving_vms"] == []
    assert cluster.export_entries() == remove_export_marker(current_inventory.read_text())
    cluster.run_ctl("rollback", "legacy", "--wait")


def test_fleet_is_read_back_into_an_empty_store(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.members[0].kill()
    shutil.rmtree(cluster.members[0].data_directory)
    cluster.members[0].start()
    cluster.wait_for_store()
    wait_until(lambda: cluster.get_status()["is_inventory_stale"])
    cluster.run_ctl("apply", cluster.write_inventory(cluster.inventory), "--wait")
    cluster.run_ctl("wait")
    assert cluster.get_status()["stage"] == "contracted"
    assert all(host.assignments[-1] == "contracted" for host in cluster.hosts.values())


def test_store_with_a_newer_schema_version_is_not_touched(make_cluster):
    cluster = make_cluster(controller_count=1).start_fleet(2)
    controller = cluster.controllers[0]
    controller.kill()
    # A LogEntry with schema_version = 4.
    cluster.run_etcdctl("put", "/overlay/log/00000000000000ff", "\x08\x04")
    head = cluster.run_etcdctl("get", "/overlay/head")
    controller.start()
    assert controller.process.wait(60) == 1
    controller.kill()
    assert "has schema version 4; this controller supports up to version 3" in cluster.read_logs()
    assert cluster.run_etcdctl("get", "/overlay/head") == head
