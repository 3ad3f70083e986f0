"""Starts after a crash: saved tables, bad disks and the start gate."""
import shutil
import signal
import socket
import time

import pytest
from harness import wait_until
from scripted_fleet import ENDPOINTS, VNI
from windowed_stream import FrameStream

# lease_duration + max_packet_lifetime
GATE_SECONDS = 5


def is_port_bound(address, port):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((socket.inet_ntoa(address.to_bytes(4, "big")), port))
        except OSError:
            return True
    return False


def test_crashed_host_forwards_from_disk_without_controller(fleet):
    first, second = fleet.start_pair()
    fleet.controller.stop_replicas()
    first.process.kill()
    first.start_daemon()
    with FrameStream(first.open_guest(), second.open_guest()):
        pass
    with FrameStream(second.open_guest(), first.open_guest()):
        pass
    status = first.get_status()
    assert status["assignment"]["stage"] == "switched" and status["confirmed_assignment"] is None


@pytest.mark.parametrize("damage", ["empty", "corrupt", "foreign"])
def test_host_without_valid_disk_is_not_live_until_it_rejoins(fleet, damage):
    first, second = fleet.start_pair()
    fleet.controller.stop_replicas()
    first.process.kill()
    if damage == "empty":
        shutil.rmtree(first.state_path.parent)
    elif damage == "corrupt":
        first.state_path.write_bytes(first.state_path.read_bytes().replace(b"vm-1", b"vm-9"))
    else:
        shutil.copy(second.state_path, first.state_path)
    process = first.launch_process()
    wait_until(lambda: "controller 127" in process.read_log())
    assert process.receive_notification(1) is None
    assert not first.get_status()["is_live"] and not is_port_bound(first.address_value, 4789)

    fleet.controller.start_replica(ENDPOINTS[1])
    process.wait_until_ready()
    assert not fleet.controller.sessions[first.name].hello.HasField("saved_assignment")
    assert is_port_bound(first.address_value, 4789)


def test_rolled_back_disk_does_not_bring_back_old_tables(fleet):
    host = fleet.add_host()
    host.start_daemon()
    fleet.wait_until_confirmed()
    old_disk = host.state_path.read_bytes()
    fleet.controller.tables.networks[0].vni = fleet.controller.tables.vms[0].vni = VNI + 1
    fleet.controller.publish_tables()
    wait_until(lambda: fleet.controller.get_status(host.name).saved_revision == 2)
    fleet.controller.stop_replicas()
    host.process.kill()
    host.state_path.write_bytes(old_disk)
    host.start_daemon()
    assert [port["vni"] for port in host.get_status()["ports"]] == [VNI + 1]


def test_ports_keep_their_workers_across_a_crash(fleet):
    host = fleet.add_host("workers = 3")
    host.start_daemon()
    for index in range(3):
        fleet.controller.tables.vms.add(name=f"later-{index}", vni=VNI,
                                        host_address=host.address_value,
                                        mac=0x020000000100 - index)
        fleet.controller.publish_tables()
    wait_until(lambda: fleet.controller.get_status(host.name).saved_revision == 4)
    ports = host.get_status()["ports"]
    assert [port["worker"] for port in ports] == [0, 0, 2, 1]
    host.process.kill()
    host.start_daemon()
    assert host.get_status()["ports"] == ports


def crash_lease_grantor(fleet):
    """Returns two hosts. The first is dead, and the second holds its lease for Geneve."""
    first, second = fleet.start_pair(settings="workers = 2")
    with FrameStream(second.open_guest(), first.open_guest()):
        pass
    first.process.kill()
    return first, second


def test_vxlan_build_waits_at_gate_only_while_a_holder_is_silent(fleet):
    first, second = crash_lease_grantor(fleet)
    second.process.pause()
    fleet.controller.assign_stage("legacy")
    process = first.launch_process(build="overlayd-vxlan")
    assert process.receive_notification(1.5) is None
    assert not fleet.controller.is_confirmed(first.name)
    second.process.handle.send_signal(signal.SIGCONT)
    process.wait_until_ready()
    assert "no peer holds a lease for geneve any more" in process.read_log()
    assert is_port_bound(first.address_value, 4789) and not is_port_bound(first.address_value, 6081)
    with FrameStream(second.open_guest(), first.open_guest()):
        pass

    process.kill()
    first.start_daemon("overlayd-vxlan")
    assert "waiting" not in first.process.read_log()


def test_vxlan_build_waits_out_a_dead_holder(fleet):
    start_time = time.monotonic()
    first, second = crash_lease_grantor(fleet)
    second.process.kill()
    first.start_daemon("overlayd-vxlan")
    assert time.monotonic() - start_time >= GATE_SECONDS


def test_unmanaged_host_gate_asks_the_holders(fleet):
    first, _ = crash_lease_grantor(fleet)
    assert "no peer holds a lease for geneve any more" in first.run_subcommand("gate").stderr
    assert "waiting up to 0 ms" in first.run_subcommand("gate").stderr


def test_unmanaged_host_gate_without_configuration_waits_once(fleet):
    host = fleet.add_host()
    fleet.controller.assign_stage("switched")
    host.start_daemon()
    host.process.kill()
    host.config_path.unlink()
    arguments = ["gate", "--runtime-directory", host.runtime_directory]
    start_time = time.monotonic()
    assert host.run_subcommand(*arguments).returncode == 0
    assert time.monotonic() - start_time >= GATE_SECONDS
    assert "waiting up to 0 ms" in host.run_subcommand(*arguments).stderr


def test_saved_finalize_decides_which_build_runs_without_controller(fleet):
    host = fleet.add_host()
    fleet.controller.assign_stage("contracted")
    host.start_daemon()
    wait_until(lambda: fleet.controller.get_status(host.name).saved_revision)
    unfinalized_disk = host.state_path.read_bytes()
    fleet.controller.assign_stage("contracted", finalized=True)
    fleet.wait_until_confirmed()
    fleet.controller.stop_replicas()
    host.process.kill()

    result = host.run_subcommand(build="overlayd-vxlan")
    assert result.returncode == 3 and "finalized" in result.stderr
    host.start_daemon("overlayd-geneve")
    host.process.kill()

    host.state_path.write_bytes(unfinalized_disk)
    (host.runtime_directory / "state-copy").unlink()
    assert host.launch_process(build="overlayd-geneve").receive_notification(1.5) is None
