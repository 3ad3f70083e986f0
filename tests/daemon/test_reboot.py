"""Reboots without a controller, on a current disk and on one restored from a backup."""
import contextlib
import subprocess
import time

import pytest
from harness import wait_until
from schema.tables_pb2 import MOVE_PROGRESS_RETIRED
from scripted_fleet import ENDPOINTS, VNI, open_hung_replicas
from windowed_stream import FrameStream


def publish_change(fleet, changed_hosts):
    """Publishes the tables as a change that `changed_hosts` must not miss."""
    tables = fleet.controller.tables
    for witness in tables.witness_list.witnesses:
        if witness.address in [host.address_value for host in changed_hosts]:
            witness.required_revision = tables.revision + 1
    fleet.controller.publish_tables()
    wait_until(lambda: all(fleet.controller.get_status(host.name).saved_revision == tables.revision
                           for host in fleet.hosts))


def start_witnesses(fleet, host_count, settings=""):
    for _ in range(host_count):
        host = fleet.add_host(settings)
        fleet.controller.tables.witness_list.witnesses.add(address=host.address_value,
                                                           required_revision=1)
    fleet.controller.assign_stage("switched")
    for host in fleet.hosts:
        host.start_daemon()
    fleet.wait_until_confirmed()
    return fleet.hosts


def give_port_to_other_tenant(fleet, host):
    fleet.controller.tables.networks.add(name="other", vni=VNI + 1)
    fleet.controller.tables.vms[fleet.hosts.index(host)].vni = VNI + 1


def reboot_host(host, disk=None):
    host.cut_power()
    if disk is not None:
        host.state_path.write_bytes(disk)
    host.process = host.launch_process()


def assert_waiting(host, reason):
    assert host.process.receive_notification(1.5) is None
    status = wait_until(lambda: reason in host.process.read_log() and host.get_status())
    assert not status["is_live"] and reason in status["error"]


@pytest.mark.parametrize("worker_count", [1, 3])
def test_current_disk_forwards_although_a_witness_is_dead(fleet, worker_count):
    first, second, third = start_witnesses(fleet, 3, f"workers = {worker_count}")
    publish_change(fleet, [first])
    fleet.controller.stop_replicas()
    third.cut_power()
    reboot_host(first)
    first.process.wait_until_ready()
    with FrameStream(first.open_guest(), second.open_guest()):
        pass
    with FrameStream(second.open_guest(), first.open_guest()):
        pass


def test_restored_disk_delivers_nothing_until_a_controller_answers(fleet):
    first, second = start_witnesses(fleet, 2)
    backup = first.state_path.read_bytes()
    give_port_to_other_tenant(fleet, first)
    publish_change(fleet, [first, second])
    fleet.controller.stop_replicas()
    for _ in range(2):
        reboot_host(first, backup)
        assert_waiting(first, "revision 1, and witness 127.0.1.2 requires 2")
    first.process.kill()
    first.process = first.launch_process()
    assert_waiting(first, "requires 2")
    fleet.controller.start_replica(ENDPOINTS[0])
    first.process.wait_until_ready()
    status = first.get_status()
    assert [port["vni"] for port in status["ports"]] == [VNI + 1] and not status["error"]


def test_change_that_concerns_other_hosts_does_not_block_a_reboot(fleet):
    first, second = start_witnesses(fleet, 2)
    disk = first.state_path.read_bytes()
    publish_change(fleet, [second])
    fleet.controller.stop_replicas()
    reboot_host(first, disk)
    first.process.wait_until_ready()


def test_fleet_starts_after_a_total_power_loss(fleet):
    first, second = start_witnesses(fleet, 2)
    fleet.controller.stop_replicas()
    second.cut_power()
    reboot_host(first)
    assert_waiting(first, "for a witness to confirm")
    second.start_daemon()
    first.process.wait_until_ready()
    with FrameStream(first.open_guest(), second.open_guest()):
        pass


def test_restored_hosts_do_not_outvote_a_current_witness(fleet):
    first, second, _ = start_witnesses(fleet, 3)
    backups = {host: host.state_path.read_bytes() for host in (first, second)}
    publish_change(fleet, fleet.hosts)
    fleet.controller.stop_replicas()
    second.process.kill()
    second.state_path.write_bytes(backups[second])
    # The documented override makes it a live witness with outdated tables.
    (second.runtime_directory / "state-copy").write_bytes(backups[second])
    second.start_daemon()
    reboot_host(first, backups[first])
    assert_waiting(first, "witness 127.0.1.3 requires 2")


def start_on_outdated_confirmation(fleet, settings=""):
    """Two hosts reboot on a backup and confirm each other. The third is current and off."""
    first, second, third = start_witnesses(fleet, 3, settings)
    backups = {host: host.state_path.read_bytes() for host in (first, second)}
    give_port_to_other_tenant(fleet, first)
    publish_change(fleet, fleet.hosts)
    fleet.controller.stop_replicas()
    third.process.kill()
    second.process.kill()
    second.current_disk = second.state_path.read_bytes()
    for host, disk in backups.items():
        reboot_host(host, disk)
    for host in backups:
        host.process.wait_until_ready()
    return first, second, third


@pytest.mark.parametrize("worker_count, hands_over", [(1, False), (3, False), (1, True)])
def test_live_host_stops_when_a_current_witness_returns(fleet, worker_count, hands_over):
    first, _, third = start_on_outdated_confirmation(fleet, f"workers = {worker_count}")
    if hands_over:
        first.hand_over()
    third.start_daemon()
    wait_until(lambda: "forwarding stops" in first.process.read_log())
    # Without the objecting witness, the outdated one confirms the tables again.
    third.process.kill()
    first.process.kill()
    first.process = first.launch_process()
    assert_waiting(first, "table revision 1 is outdated")
    fleet.controller.start_replica(ENDPOINTS[0])
    first.process.wait_until_ready()
    assert [port["vni"] for port in first.get_status()["ports"]] == [VNI + 1]


def test_provisional_mark_survives_a_lost_record_and_a_crash(fleet):
    first, _, third = start_on_outdated_confirmation(fleet)
    wait_until((first.runtime_directory / "state-copy").exists)
    first.process.kill()
    # overlayd empties the record if its file system is full.
    (first.runtime_directory / "record").write_bytes(b"")
    first.start_daemon()
    third.start_daemon()
    wait_until(lambda: "forwarding stops" in first.process.read_log())


def reboot_beside_current_peer(fleet, change_tables, worker_count):
    """The first host misses a change. Its only witness confirms it, and the third is no witness."""
    first, _, third = start_witnesses(fleet, 3, f"workers = {worker_count}")
    del fleet.controller.tables.witness_list.witnesses[2]
    publish_change(fleet, [])
    disk = first.state_path.read_bytes()
    change_tables(fleet.controller.tables)
    publish_change(fleet, [])
    fleet.controller.stop_replicas()
    first.process.kill()
    subprocess.run(["ip", "link", "delete", first.interface], check=True)
    reboot_host(first, disk)
    first.process.wait_until_ready()
    return first, third


@pytest.mark.parametrize("worker_count, is_outbound, change_tables", [
    (1, True, lambda tables: setattr(tables.networks[0], "name", "other")),
    (3, False, lambda tables: setattr(tables.networks[0], "name", "other")),
    (1, True, lambda tables: tables.vms[0].tags.append(5))])
def test_peer_that_is_no_witness_exchanges_no_frame_with_outdated_tables(
        fleet, worker_count, is_outbound, change_tables):
    first, third = reboot_beside_current_peer(fleet, change_tables, worker_count)
    source, destination = (host.open_guest() for host in
                           ((first, third) if is_outbound else (third, first)))
    source.send_frame(destination.mac, 0)
    # The host's port goes down when it stops forwarding.
    with contextlib.suppress(OSError):
        assert destination.receive_number(1) is None
    wait_until(lambda: "forwarding stops" in first.process.read_log())
    assert "witness 127.0.1.3 requires" in first.process.read_log()


@pytest.mark.parametrize("worker_count", [1, 3])
def test_peer_with_newer_tables_accepts_a_host_that_missed_nothing(fleet, worker_count):
    first, third = reboot_beside_current_peer(
        fleet, lambda tables: tables.networks.add(name="other", vni=VNI + 1), worker_count)
    with FrameStream(first.open_guest(), third.open_guest()):
        pass
    with FrameStream(third.open_guest(), first.open_guest()):
        pass
    assert "requires" not in first.process.read_log()


def test_live_host_stops_when_a_witness_that_confirmed_it_becomes_current(fleet):
    first, second, _ = start_on_outdated_confirmation(fleet)
    # The first host repeats its request meanwhile.
    time.sleep(0.5)
    second.process.kill()
    second.state_path.write_bytes(second.current_disk)
    (second.runtime_directory / "state-copy").write_bytes(second.current_disk)
    second.start_daemon()
    wait_until(lambda: "witness 127.0.1.2 requires 2" in first.process.read_log())
    wait_until(lambda: "forwarding stops" in first.process.read_log())


def test_crash_within_one_boot_needs_no_witness(fleet):
    first, second = start_witnesses(fleet, 2)
    fleet.controller.stop_replicas()
    second.cut_power()
    first.process.kill()
    first.start_daemon()


def test_witness_whose_tables_have_no_witness_list_does_not_confirm(fleet):
    first, _ = start_witnesses(fleet, 2)
    disk = first.state_path.read_bytes()
    fleet.controller.tables.ClearField("witness_list")
    publish_change(fleet, [])
    fleet.controller.stop_replicas()
    reboot_host(first, disk)
    assert_waiting(first, "for a witness to confirm")


def test_disk_without_witnesses_waits_for_a_controller(fleet):
    first, _ = fleet.start_pair()
    fleet.controller.stop_replicas()
    reboot_host(first)
    assert_waiting(first, "waiting for a controller")


def test_crashed_host_with_outdated_tables_hears_so_from_a_witness(fleet):
    first, second = start_witnesses(fleet, 2)
    first.process.kill()
    fleet.hosts.remove(first)
    publish_change(fleet, [first])
    fleet.hosts.append(first)
    fleet.controller.stop_replicas()
    with open_hung_replicas():
        first.start_daemon()
    assert "witness 127.0.1.2 requires 2" in first.process.read_log()


def test_retirement_that_no_controller_has_recorded_survives_a_reboot(fleet):
    old_host, new_host = start_witnesses(fleet, 2)
    old_host.cut_power()
    controller = fleet.controller
    vm = controller.tables.vms[0]
    vm.host_address, vm.previous_host_address = new_host.address_value, old_host.address_value
    vm.former_host_addresses.append(old_host.address_value)
    vm.version = controller.tables.revision + 1
    controller.publish_tables()
    wait_until(lambda: controller.get_status(new_host.name).saved_revision == vm.version)
    disk = new_host.state_path.read_bytes()
    wait_until(lambda: new_host.state_path.read_bytes() != disk)

    new_host.cut_power()
    del controller.sessions[new_host.name]
    new_host.start_daemon()
    (move,) = wait_until(lambda: controller.get_status(new_host.name).moves)
    assert move.progress == MOVE_PROGRESS_RETIRED


@pytest.mark.parametrize("is_restored", [False, True])
def test_rebooted_host_with_an_unmanaged_peer_needs_a_controller(fleet, is_restored):
    first, _ = start_witnesses(fleet, 2)
    tables = fleet.controller.tables
    peer = tables.hosts.add(name="kernel", address=first.address_value + 100, unmanaged=True)
    tables.vms.add(name="kernel-vm", vni=VNI, mac=0x0200000000FF, host_address=peer.address)
    publish_change(fleet, [first])
    fleet.controller.stop_replicas()
    first.cut_power()
    if is_restored:
        backup = first.state_path.read_bytes()
        first.state_path.unlink()
        first.state_path.write_bytes(backup)
    first.process = first.launch_process()
    assert_waiting(first, "is from an earlier boot, and has an unmanaged peer")
    fleet.controller.start_replica(ENDPOINTS[0])
    first.process.wait_until_ready()
