"""What a host does with a controller's answers, and without them."""
import fcntl
import os
import socket
import subprocess

import grpc
from harness import wait_until
from harness.guest import ETHER_TYPE
from scripted_fleet import ENDPOINTS, VNI
from windowed_stream import FrameStream


def test_host_leaves_silent_replica_and_forwards_throughout(fleet):
    first, second = fleet.start_pair()
    with FrameStream(first.open_guest(), second.open_guest()):
        with socket.create_server(("127.0.0.1", 7401)) as silent_replica:
            fleet.controller.stop_replicas()
            silent_replica.settimeout(30)
            connections = [silent_replica.accept()[0] for _ in fleet.hosts]
            fleet.controller.assign_stage("committed")
            fleet.controller.start_replica(ENDPOINTS[0])
            fleet.wait_until_confirmed()
            for connection in connections:
                connection.close()
    assert "no answer in time" in first.process.read_log()


def test_older_epoch_is_not_applied(fleet):
    host = fleet.add_host()
    fleet.controller.assign_stage("switched")
    host.start_daemon()
    fleet.wait_until_confirmed()
    fleet.controller.sessions[host.name].send_message(
        assignment={"epoch": 1, "stage": "STAGE_LEGACY"}, tables={"is_snapshot": True})
    wait_until(lambda: fleet.controller.join_count == 2)
    assert fleet.controller.sessions[host.name].hello.saved_assignment.epoch == 2
    assert "assigned stage legacy" not in host.process.read_log()
    assert len(host.get_status()["ports"]) == 1


def test_refused_build_exits_with_the_reason(fleet):
    fleet.controller.refusal = (grpc.StatusCode.FAILED_PRECONDITION, "the rollout is finalized")
    process = fleet.add_host().launch_process(build="overlayd-vxlan")
    assert process.wait_for_exit() == 3
    assert "refused this build: the rollout is finalized" in process.read_log()


def test_controller_without_a_version_or_a_history_id_is_refused_by_name(fleet):
    fleet.controller.software_version = ""
    process = fleet.add_host().launch_process()
    wait_until(lambda: "it runs release 0.2.0 or 0.3.0" in process.read_log())
    assert "joined controller" not in process.read_log()
    # Release 0.4.0 has only the ID.
    fleet.controller.assignment.epoch_history_id = 7
    process.wait_until_ready()


def test_live_host_keeps_forwarding_if_its_build_is_refused(fleet):
    first, second = fleet.start_pair()
    fleet.controller.refusal = (grpc.StatusCode.FAILED_PRECONDITION, "an exempt peer")
    fleet.controller.stop_replicas()
    fleet.controller.start_replica(ENDPOINTS[0])
    wait_until(lambda: "refused this build: an exempt peer" in first.get_status()["error"])
    with FrameStream(first.open_guest(), second.open_guest()):
        pass
    fleet.controller.refusal = None
    wait_until(lambda: not first.get_status()["error"])


def test_host_absent_from_inventory_retries(fleet):
    fleet.controller.refusal = (grpc.StatusCode.NOT_FOUND, "no such host")
    process = fleet.add_host().launch_process()
    wait_until(lambda: fleet.controller.join_count >= 2)
    fleet.controller.refusal = None
    process.wait_until_ready()


def test_full_disk_withholds_confirmation_until_space_returns(fleet):
    host = fleet.add_host()
    disk = host.state_path.parent
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16k", "tmpfs", disk], check=True)
    try:
        host.start_daemon()
        fleet.wait_until_confirmed()
        (disk / "filler").write_bytes(bytes(12 << 10))
        fleet.controller.assign_stage("expanded")
        wait_until(lambda: "No space left" in fleet.controller.get_status(host.name).error)
        assert not fleet.controller.get_status(host.name).HasField("confirmed_assignment")
        assert host.read_json("saved-state")["assignment"]["stage"] == "legacy"

        (disk / "filler").unlink()
        fleet.wait_until_confirmed()
        assert host.read_json("saved-state")["assignment"]["stage"] == "expanded"
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_hung_disk_is_reported_and_the_copy_follows_the_tables(fleet):
    host = fleet.add_host()
    host.start_daemon()
    fleet.wait_until_confirmed()
    tracer = subprocess.Popen(
        ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e",
         "inject=fsync:delay_enter=100s", "-p", str(host.process.handle.pid)],
        stderr=subprocess.PIPE, text=True)
    try:
        assert "attached" in tracer.stderr.readline()
        for name in ("first-name", "second-name"):
            fleet.controller.tables.networks[0].name = name
            fleet.controller.publish_tables()
            wait_until(
                lambda: name.encode() in (host.runtime_directory / "state-copy").read_bytes())
        wait_until(lambda: "has not answered" in fleet.controller.get_status(host.name).error)
        assert b"-name" not in host.state_path.read_bytes()
    finally:
        tracer.kill()
        tracer.communicate()
    revision = fleet.controller.tables.revision
    wait_until(lambda: fleet.controller.get_status(host.name).saved_revision == revision)
    assert b"second-name" in host.state_path.read_bytes()
    assert not fleet.controller.get_status(host.name).error


def test_handover_does_not_wait_for_a_hung_save(fleet):
    host = fleet.add_host()
    host.start_daemon()
    fleet.wait_until_confirmed()
    # The save of an earlier process holds this lock for as long as its disk hangs.
    lock = os.open(host.runtime_directory, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for name in ("first-name", "second-name"):
            fleet.controller.tables.networks[0].name = name
            fleet.controller.publish_tables()
            wait_until(
                lambda: name.encode() in (host.runtime_directory / "state-copy").read_bytes())
            host.hand_over()
        assert b"-name" not in host.state_path.read_bytes()
    finally:
        os.close(lock)
    wait_until(lambda: b"second-name" in host.state_path.read_bytes())


def test_ports_follow_tables_and_failed_port_spares_the_others(fleet):
    host = fleet.add_host()
    host.start_daemon()
    vms = fleet.controller.tables.vms
    for index, name in enumerate(["../outside", "web"]):
        vms.add(name=name, vni=VNI, mac=0x020000000100 + index, host_address=host.address_value)
    fleet.controller.publish_tables()
    wait_until(lambda: "'../outside'" in fleet.controller.get_status(host.name).error)
    assert (host.runtime_directory / "ports" / "web.sock").is_socket()
    assert not (host.runtime_directory / "outside.sock").exists()

    del vms[1:]
    fleet.controller.publish_tables()
    wait_until(lambda: fleet.controller.get_status(host.name).saved_revision == 3)
    assert fleet.controller.get_status(host.name).error == ""
    assert list((host.runtime_directory / "ports").iterdir()) == []


def test_probe_trace_and_telemetry_describe_the_peer(fleet):
    first, second = fleet.start_pair(settings="workers = 2")
    source, destination = first.open_guest(), second.open_guest()
    session = fleet.controller.sessions[first.name]
    frame = destination.mac + source.mac + ETHER_TYPE.to_bytes(2, "big") + bytes(50)
    with FrameStream(source, destination):
        wait_until(lambda: session.telemetry.counters.get("sent_geneve"))
        session.send_message(
            command={"id": 1, "probe": {"peer_addresses": [second.address_value], "lane_count": 2}})
        session.send_message(
            command={"id": 2, "trace": {"source": {"vni": VNI, "mac": first.mac}, "frame": frame}})
        session.send_message(command={"id": 3})
        wait_until(lambda: len(session.results) == 3)
    assert [peer.address for peer in session.telemetry.peers] == [second.address_value]
    measured_paths = {(path.lane, path.format) for path in session.results[1].peers[0].paths
                      if path.path_mtu == 1600}
    assert measured_paths >= {(lane, index) for lane in (0, 1, 16, 17) for index in (0, 1)}
    assert session.results[2].trace.peer.address == second.address_value
    assert session.results[2].trace.is_allowed_by_policy
    assert "does not know" in session.results[3].error
