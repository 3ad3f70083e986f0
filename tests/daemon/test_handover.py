"""Binary upgrades under traffic, and new processes that die or hang in them."""
import json
import os
import re
import signal
import socket
import struct
import subprocess
import threading

import pytest
from daemon import admin_pb2
from harness import wait_until
from scripted_fleet import TIMEOUT, VNI
from windowed_stream import FrameStream

# The new process's system calls, as (name, occurrence). Before the freeze, it sends one netlink
# request, and two more for each worker.
STEPS = {
    "prepare": ("recvmsg", 1),
    "load": ("recvmsg", 2),
    "freeze": ("sendmsg", 5),
    "commit": ("rt_sigpending", 2),
    "ready": ("sendmsg", 6),
    "complete": ("sendmsg", 7),
}


@pytest.fixture(autouse=True)
def configure_underlay_mtu(fleet):
    """Finding the MTU takes netlink calls, which would shift STEPS."""
    fleet.default_underlay_mtu = 9216


def inject_fault(step, fault, worker_count=1):
    name, occurrence = STEPS[step]
    occurrence += 2 * (worker_count - 1) if name == "sendmsg" else 0
    return ["env", "ASAN_OPTIONS=detect_leaks=0", "strace", "-D", "-o", "/dev/null", "-e",
            f"trace={name}", "-e", f"inject={name}:{fault}:when={occurrence}"]


def fail_after_claim(host, step, fault, worker_count=1):
    """Returns a new process that `fault` has ended at `step`, which follows its claim.

    A process that misses its first freeze makes another attempt, in which the counted system call
    is an earlier step. The old process must survive that, and another new one is launched.
    """
    def try_launch():
        process = host.launch_process("--handover", wrapper=inject_fault(step, fault, worker_count))
        wait_until(lambda: process.handle.poll() is not None or "retrying" in process.read_log())
        if "retrying" not in process.read_log():
            return process
        process.kill()
        assert host.get_status()["pid"] == host.process.handle.pid
        return None

    process = wait_until(try_launch)
    assert process.wait_for_exit() == -signal.SIGKILL
    return process


def open_streams(first, second):
    return (FrameStream(first.open_guest(), second.open_guest()),
            FrameStream(second.open_guest(), first.open_guest()))


def request_vhost_features(connection):
    get_features, version = 1, 1
    connection.send(struct.pack("III", get_features, version, 0))
    return struct.unpack("=IIIQ", connection.recv(20, socket.MSG_WAITALL))[3]


def assert_refused(host, build, reason):
    result = host.run_subcommand("--handover", build=build)
    assert result.returncode == 4 and reason in result.stderr
    assert host.get_status()["pid"] == host.process.handle.pid


@pytest.mark.parametrize("worker_count", [1, 3])
def test_repeated_handovers_without_controller_lose_nothing(fleet, worker_count):
    first, second = fleet.start_pair(settings=f"workers = {worker_count}")
    fleet.controller.stop_replicas()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        for host in [first, second] * 3:
            outbound.wait_for_progress()
            previous_process = host.process
            host.hand_over()
            assert previous_process.receive_notification() == f"MAINPID={host.process.handle.pid}"


def test_each_build_takes_over_only_where_the_stage_allows(fleet):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        assert_refused(first, "overlayd-vxlan", "lacks geneve, which stage switched accepts")
        assert_refused(first, "overlayd-geneve", "not finalized")
        fleet.controller.assign_stage("legacy")
        wait_until(lambda: first.get_status()["assignment"]["stage"] == "legacy")
        first.hand_over("overlayd-vxlan")
        inbound.wait_for_progress()
        first.hand_over("overlayd")
        for stage in "expanded", "switched", "committed", "contracted":
            fleet.wait_until_confirmed()
            fleet.controller.assign_stage(stage)
        fleet.wait_until_confirmed()
        fleet.controller.assign_stage("contracted", finalized=True)
        fleet.wait_until_confirmed()
        assert_refused(first, "overlayd-vxlan", "the rollout is finalized")
        first.hand_over("overlayd-geneve")
        inbound.wait_for_progress()
        first.hand_over("overlayd")


@pytest.mark.parametrize("release, capabilities", [("0.2.0", 0), ("0.3.0", 0x317)])
def test_handover_to_an_unsupported_release_is_refused_by_name(fleet, release, capabilities):
    host = fleet.add_host()
    host.start_daemon()
    request = admin_pb2.Request(version=1, prepare={
        "host_name": host.name, "address": host.address_value, "build_formats": 3,
        "worker_count": 1,
        "capabilities": capabilities})
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.connect(str(host.runtime_directory / "admin.sock"))
        connection.send(b"\x02" + request.SerializeToString())
        response = admin_pb2.Response.FromString(connection.recv(4096)[1:])
    assert f"release {release} cannot" in response.error and "0.4.0" in response.error
    assert not response.is_retryable


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_handover_from_an_unsupported_release_is_refused_by_name(fleet, release):
    host = fleet.add_host()
    host.runtime_directory.mkdir()
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(str(host.runtime_directory / "admin.sock"))
        listener.listen()
        listener.settimeout(TIMEOUT)
        process = host.launch_process("--handover")
        with listener.accept()[0] as connection:
            while packet := connection.recv(4096):
                response = (admin_pb2.Response(preparation={})
                            if admin_pb2.Request.FromString(packet[1:]).HasField("prepare") else
                            admin_pb2.Response(status_json=json.dumps({"version": release})))
                connection.send(b"\x02" + response.SerializeToString())
    assert process.wait_for_exit() == 4
    assert f"release {release}, which is no longer supported" in process.read_log()
    assert "upgrade through 0.4.0" in process.read_log()


def test_new_process_that_dies_leaves_old_one_serving(fleet):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        for step in "prepare", "load", "freeze", "commit":
            process = first.launch_process("--handover", wrapper=inject_fault(step, "signal=KILL"))
            assert process.wait_for_exit() == -signal.SIGKILL
            outcomes = [f"aborted the handover to process {process.handle.pid}:"]
            if step == "prepare":
                # It can die between the packets of the answer, before an attempt has begun.
                outcomes.append("cannot answer an admin request")
            wait_until(lambda: any(text in first.process.read_log() for text in outcomes))
            assert first.get_status()["pid"] == first.process.handle.pid
            outbound.wait_for_progress()
        first.hand_over()


@pytest.mark.parametrize("step", ["prepare", "commit"])
def test_new_process_that_hangs_is_abandoned_and_killed(fleet, step):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        process = first.launch_process("--handover", wrapper=inject_fault(step, "signal=STOP"))
        wait_until(lambda: "preparing a handover" in first.process.read_log())
        fleet.controller.assign_stage("committed")
        fleet.wait_until_confirmed()
        outbound.wait_for_progress()
        assert process.wait_for_exit() == -signal.SIGKILL


def test_new_process_that_wakes_after_the_abort_does_not_serve_stale_state(fleet):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        first.hand_over(wrapper=inject_fault("commit", "delay_enter=300ms"))
    assert "retrying: not ready within" in first.process.read_log()


@pytest.mark.parametrize("fault", ["signal=KILL", "signal=STOP"])
def test_new_process_that_fails_as_it_reports_ready_loses_nothing(fleet, fault):
    first, second = fleet.start_pair(settings="workers = 2")
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        for _ in range(3):
            outbound.wait_for_progress()
            fail_after_claim(first, "ready", fault, worker_count=2)
            assert first.get_status()["pid"] == first.process.handle.pid
        assert first.process.read_log().count("died or hung before its commit") == 3
        first.hand_over()


@pytest.mark.parametrize("has_rejoined", [True, False])
def test_failed_upgrade_does_not_wait_at_the_start_barrier(fleet, has_rejoined):
    host = fleet.add_host()
    host.start_daemon("overlayd-vxlan")
    fleet.wait_until_confirmed()
    if not has_rejoined:
        fleet.controller.stop_replicas()
        host.process.kill()
        host.start_daemon("overlayd-vxlan")
    fail_after_claim(host, "complete", "signal=KILL")
    if has_rejoined:
        host.process.wait_until_ready()
    else:
        assert host.process.wait_for_exit() == 1
        host.start_daemon()
    assert "waiting" not in host.process.read_log().rpartition("after its commit")[2]


@pytest.mark.parametrize("fault", ["signal=KILL", "error=EINTR:signal=STOP"])
def test_new_process_that_fails_after_its_commit_is_replaced_by_the_old_one(fleet, fault):
    first, second = fleet.start_pair()
    fleet.controller.stop_replicas()
    process = fail_after_claim(first, "complete", fault)
    assert "handover: committed" in process.read_log()
    first.process.wait_until_ready()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        first.hand_over()


def test_terminated_new_process_does_not_commit(fleet):
    host = fleet.add_host()
    host.start_daemon()
    process = host.launch_process("--handover", wrapper=inject_fault("freeze", "signal=TERM"))
    assert process.wait_for_exit() == 4
    assert host.get_status()["pid"] == host.process.handle.pid


def continue_until_commit_wait(process, trace_lines):
    """strace stops `process` at every poll(). Leaves it stopped in its wait for the commit, which
    is the first poll() on admin.sock whose timeout is not 0."""
    is_commit_wait = False
    for line in trace_lines:
        is_commit_wait |= bool(re.search(rb"admin\.sock.*\], 1, [1-9]", line))
        if b"stopped by SIGSTOP" in line:
            if is_commit_wait:
                return
            process.send_signal(signal.SIGCONT)


def test_paused_old_process_never_serves_again(fleet):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        outbound.wait_for_progress()
        old_process = first.process
        tracer = subprocess.Popen(
            ["strace", "-yy", "-e", "trace=poll", "-p", str(old_process.handle.pid),
             "-e", "inject=poll:signal=STOP"], stderr=subprocess.PIPE)
        try:
            assert b"attached" in tracer.stderr.readline()
            thread = threading.Thread(target=continue_until_commit_wait,
                                      args=(old_process.handle, tracer.stderr), daemon=True)
            thread.start()
            first.process = first.launch_process("--handover").wait_until_ready()
            outbound.wait_for_progress()
            thread.join(TIMEOUT)
            assert old_process.handle.poll() is None and not thread.is_alive()
        finally:
            tracer.terminate()
            tracer.wait()
            old_process.handle.send_signal(signal.SIGCONT)
        assert old_process.wait_for_exit() == 0


def test_concurrent_new_processes_take_over_in_turn(fleet):
    first, second = fleet.start_pair()
    outbound, inbound = open_streams(first, second)
    with outbound, inbound:
        processes = [first.process] + [first.launch_process("--handover") for _ in range(3)]
        wait_until(lambda: sum(process.handle.poll() is None for process in processes) == 1)
        serving_pid = first.get_status()["pid"]
        for process in processes:
            expected_statuses = [None] if process.handle.pid == serving_pid else [0, 4]
            assert process.handle.poll() in expected_statuses


def test_guest_and_tables_that_change_during_the_preparation_carry_over(fleet):
    host = fleet.add_host()
    vms = fleet.controller.tables.vms
    vms.add(name="early", vni=VNI, mac=0x020000000100, host_address=host.address_value)
    host.start_daemon()
    successor = host.launch_process("--handover", wrapper=inject_fault("freeze", "delay_enter=1s"))
    wait_until(lambda: "requesting the freeze" in successor.read_log())
    vms.add(name="late", vni=VNI, mac=0x020000000101, host_address=host.address_value)
    fleet.controller.publish_tables()
    with socket.socket(socket.AF_UNIX) as guest:
        guest.settimeout(TIMEOUT)
        guest.connect(str(host.runtime_directory / "ports" / "early.sock"))
        assert request_vhost_features(guest)
        successor.wait_until_ready()
        assert host.process.wait_for_exit() == 0
        assert request_vhost_features(guest)
    wait_until((host.runtime_directory / "ports" / "late.sock").is_socket)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_long_queue_of_a_stalled_guest_carries_over_in_order(fleet, worker_count):
    first, second = fleet.start_pair(settings=f"workers = {worker_count}")
    source, destination = first.open_guest(), second.open_guest()
    subprocess.run(["ip", "link", "set", second.interface, "down"], check=True)
    frame_count = 6000
    for number in range(frame_count):
        source.send_frame(destination.mac, number, frame_size=1000)
        if number % 500 == 499:
            wait_until(lambda: second.get_status()["counters"]["held"] > number)
    process = second.launch_process("--handover", wrapper=inject_fault("commit", "signal=KILL"))
    assert process.wait_for_exit() == -signal.SIGKILL
    second.hand_over()
    assert "copied the ports' queues" in second.process.read_log()
    second.process.pause()
    subprocess.run(["ip", "link", "set", second.interface, "up"], check=True)
    destination = second.open_guest()
    second.process.handle.send_signal(signal.SIGCONT)
    assert [destination.receive_number(TIMEOUT) for _ in range(frame_count)] == list(
        range(frame_count))
    assert destination.receive_number(0.05) is None


def test_frames_held_for_a_paused_peer_carry_over_in_a_file(fleet):
    first, second = fleet.start_pair(settings="workers = 2")
    source, destination = first.open_guest(), second.open_guest()
    second.process.pause()
    frame_count = 1000
    for number in range(frame_count):
        source.send_frame(destination.mac, number, frame_size=1000)
    first.hand_over()
    assert "importing 1 large engine state(s) in parallel" in first.process.read_log()
    second.process.handle.send_signal(signal.SIGCONT)
    assert [destination.receive_number(TIMEOUT) for _ in range(frame_count)] == list(
        range(frame_count))


def test_handover_waits_while_a_worker_holds_too_many_frames(fleet):
    first, second = fleet.start_pair(settings="hold_capacity_mib = 64")
    subprocess.run(["ip", "link", "set", first.interface, "mtu", "9000"], check=True)
    source, destination = first.open_guest(), second.open_guest()
    second.process.pause()
    for number in range(3500):
        source.send_frame(destination.mac, number, frame_size=9000)
    wait_until(lambda: first.get_status()["counters"]["held"] >= 3500)
    process = first.launch_process("--handover")
    wait_until(lambda: "retrying: a worker holds over 24 MiB" in process.read_log())
    second.process.handle.send_signal(signal.SIGCONT)
    process.wait_until_ready()


def test_events_and_subscriber_carry_over(fleet):
    first, second = fleet.start_pair(settings="underlay_mtu = 1300")
    subprocess.run(["ip", "link", "set", first.interface, "mtu", "1500"], check=True)
    source, destination = first.open_guest(), second.open_guest()
    source.send_frame(destination.mac, 0, frame_size=1400)
    wait_until(lambda: first.get_status()["counters"]["too_big"])
    first.hand_over()
    with first.subscribe_to_events() as events:
        for frame_size in 1400, 1401:
            event = json.loads(events.readline())
            assert (event["vm"], event["frame_size"], event["ip_mtu"]) == ("vm-1", frame_size, 1250)
            assert event["headers"].startswith((destination.mac + source.mac).hex())
            first.hand_over()
            source.send_frame(destination.mac, 0, frame_size=1401)


def test_new_process_saves_what_the_old_one_could_not(fleet):
    host = fleet.add_host()
    host.start_daemon()
    fleet.wait_until_confirmed()
    obstacle = host.state_path.with_suffix(".tmp")
    obstacle.mkdir()
    fleet.controller.assign_stage("expanded")
    wait_until(lambda: fleet.controller.get_status(host.name).error)
    fleet.controller.stop_replicas()
    host.hand_over()
    obstacle.rmdir()
    wait_until(lambda: host.read_json("saved-state")["assignment"]["stage"] == "expanded")


def test_changed_worker_count_is_refused(fleet):
    host = fleet.add_host("workers = 2")
    host.start_daemon()
    host.config_path.write_text(host.config_path.read_text().replace("workers = 2", ""))
    assert_refused(host, "overlayd", "workers = 2")


def test_detached_handover_returns_the_result(fleet):
    host = fleet.add_host()
    assert host.launch_process("--handover", "--detach").wait_for_exit() == 4
    host.start_daemon()
    assert host.launch_process("--handover", "--detach").wait_for_exit() == 0
    pid = host.get_status()["pid"]
    assert host.process.wait_for_exit() == 0
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: host.run_subcommand("status").returncode == 1)
