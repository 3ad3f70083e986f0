"""overlayd under traffic, while the kernel's devices and ports change under it."""
import ctypes
import json
import os
import socket
import subprocess

from harness import wait_until
from windowed_stream import FrameStream


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def test_event_does_not_wait_for_the_control_thread(fleet):
    """That thread can wait for the RTNL lock. A ptrace stop blocks it alone."""
    seize, interrupt, detach = 0x4206, 0x4207, 17
    first, second = fleet.start_pair(settings="underlay_mtu = 1300")
    run_ip(f"link set {first.interface} mtu 1500")
    source, destination = first.open_guest(), second.open_guest()
    libc, pid = ctypes.CDLL(None), first.process.handle.pid
    assert [libc.ptrace(request, pid, None, None) for request in (seize, interrupt)] == [0, 0]
    os.waitpid(pid, 0)
    try:
        with first.subscribe_to_events() as events:
            source.send_frame(destination.mac, 0, frame_size=1400)
            event = json.loads(events.readline())
    finally:
        libc.ptrace(detach, pid, None, None)
    assert (event["vm"], event["frame_size"]) == ("vm-1", 1400)


def test_own_tap_device_is_recreated_while_other_ports_forward(fleet):
    first, second, third = (fleet.add_host() for _ in range(3))
    fleet.controller.assign_stage("switched")
    for host in fleet.hosts:
        host.start_daemon()
    with FrameStream(third.open_guest(), second.open_guest()):
        run_ip(f"link delete {first.interface}")
        wait_until(lambda: "again" in first.process.read_log()
                   and first.interface in dict(socket.if_nameindex()).values())
    wait_until(lambda: not first.get_status()["error"])
    with FrameStream(second.open_guest(), first.open_guest()):
        pass


def test_foreign_tap_device_is_reported_until_it_returns(fleet):
    subprocess.run(["ip", "link", "delete", "guest1"], capture_output=True)
    run_ip("tuntap add guest1 mode tap")
    run_ip("link set guest1 up")
    first, second = fleet.start_pair()
    run_ip("link delete guest1")
    expected_error = "the port of VM 'vm-1' is down: TAP device guest1 was deleted"
    wait_until(lambda: first.get_status()["error"] == expected_error)
    first.hand_over()
    run_ip("tuntap add guest1 mode tap")
    run_ip("link set guest1 up")
    wait_until(lambda: "again" in first.process.read_log() and not first.get_status()["error"])
    with FrameStream(first.open_guest(), second.open_guest()):
        pass


def test_host_forwards_although_other_sockets_have_all_lane_ports(fleet):
    other_sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(16)]
    for lane, other_socket in enumerate(other_sockets):
        other_socket.bind(("127.0.1.1", 61440 + lane))
    first, second = fleet.start_pair()
    with FrameStream(first.open_guest(), second.open_guest()) as stream:
        stream.wait_for_progress()
        first.hand_over()
    for other_socket in other_sockets:
        other_socket.close()
