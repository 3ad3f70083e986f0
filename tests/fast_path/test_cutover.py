"""Guests' connections through a whole cutover, with their frames on the fast path."""

import os
import signal
import socket
import time

import pytest

from harness import DatagramStream, LinuxGuest, TcpStream, wait_until
from path_checks import (adopt_host, assert_clean, assert_fast_path, create_adopted_pair,
                         serialize_links, set_stage)


def check_cutover(fleet, has_fifo_links):
    hosts = first_host, second_host = fleet.create_hosts(2)
    first, second = LinuxGuest(first_host), LinuxGuest(second_host)
    fleet.apply_inventory(keys_by_vm={first: "tags = [7, 9]", second: "tags = [9]"})
    if has_fifo_links:
        serialize_links(first, second)
    connections = [TcpStream(first, second), TcpStream(second, first, address=first.ipv6)]
    datagrams = [DatagramStream(first, second), DatagramStream(second, first)]

    adopt_host(first_host)
    assert_fast_path(first_host, "vxlan")
    first_host.hand_back()
    assert first_host.get_status()["fast_path"] is None
    adopt_host(first_host)
    adopt_host(second_host)
    for stage, format_name in (("expanded", "vxlan"), ("switched", "geneve"), ("legacy", "vxlan"),
                               ("switched", "geneve")):
        set_stage(fleet, stage)
        for host in hosts:
            assert_fast_path(host, format_name)
    for host in hosts:
        host.hand_over()
        assert_fast_path(host, "geneve")
    assert_clean(*datagrams)

    first_host.stop_daemon(signal.SIGKILL)
    first_host.start_daemon()
    assert_fast_path(first_host, "geneve")
    set_stage(fleet, "contracted")
    fleet.finalize_rollout()
    for host in hosts:
        assert_fast_path(host, "geneve")
    assert_clean(*connections)


def test_connections_survive_every_step(fleet):
    check_cutover(fleet, has_fifo_links=True)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="in some runs, a veth pair reorders frames that two CPUs have sent")
def test_cutover_without_receive_packet_steering(fleet):
    check_cutover(fleet, has_fifo_links=False)


def test_open_lanes_lose_nothing_in_a_restart(fleet):
    first, second = create_adopted_pair(fleet)
    set_stage(fleet, "switched")
    # An ARP frame would wait for overlayd.
    for guest, other in ((first, second), (second, first)):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    streams = [DatagramStream(first, second, 2000), DatagramStream(second, first, 2000)]
    for host, stream in zip(fleet.hosts, streams):
        assert_fast_path(host, "geneve")
        host.stop_daemon(signal.SIGKILL)
        stream.wait_for_progress()
        host.start_daemon()
        assert_fast_path(host, "geneve")
    assert_clean(*streams)


def test_aggregates_behind_a_punt_return_to_the_classifier(fleet):
    first, second = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory()
    serialize_links(first, second)
    host = first.host
    adopt_host(host)
    # The initial window then takes all the data, so that it waits in the relay as aggregates.
    first.run_shell(f"ip neighbor replace {second.ipv4} lladdr {second.mac} dev eth0; "
                    f"ip route add {second.ipv4} dev eth0 initcwnd 100")
    second.run_shell(f"ip route add {first.ipv4} dev eth0 initrwnd 100")
    stream = DatagramStream(first, second, 100)
    data = os.urandom(60_000)

    def count_slow_frames():
        counters = host.get_status()["counters"]
        return counters["sent_vxlan"] - counters["kernel_sent"]

    def send_data_behind_a_punt():
        """Returns false if the worker has sent the 42 segments, as it does while it holds a frame
        for the peer."""
        with second.enter_namespace():
            listener = socket.create_server((second.ipv4, 0))
        with first.enter_namespace():
            client = socket.create_connection(listener.getsockname(), 30)
            punted = socket.socket(type=socket.SOCK_DGRAM)
        with listener, client, punted, listener.accept()[0] as server:
            start_count = count_slow_frames()
            host.daemon.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, host.daemon.pid, os.WSTOPPED)
            punted.sendto(bytes(2000), (second.ipv4, 9))
            client.sendall(data)
            host.daemon.send_signal(signal.SIGCONT)
            server.settimeout(30)
            assert server.makefile("rb").read(len(data)) == data
            assert "TcpExtTCPOFOQueue" not in second.run_shell("nstat -as")
            return 2 <= count_slow_frames() - start_count < 20

    wait_until(send_data_behind_a_punt, "the classifier has sent the aggregates", 60)
    assert_clean(stream)


def test_slow_handover_repeats_no_frame(fleet):
    """The kernel delivers while the new process is stopped, and the peer fences the silent host."""
    first, second = create_adopted_pair(fleet)
    streams = [DatagramStream(first, second), DatagramStream(second, first),
               TcpStream(second, first)]
    set_stage(fleet, "switched")
    host = first.host
    log_path = host.get_log_path("overlayd")
    for commit_count in range(3):
        assert_fast_path(host, "geneve")
        old_daemon = host.daemon
        host.start_daemon("--handover", waits=False)
        # The stop must come within a few milliseconds of the commit.
        deadline = time.monotonic() + 30
        while log_path.read_text().count("committed") == commit_count:
            assert time.monotonic() < deadline
        host.daemon.send_signal(signal.SIGSTOP)
        resume_count = streams[1].sent_count + 150
        wait_until(lambda: streams[1].sent_count > resume_count, "the peer has sent for 0.3 s")
        host.daemon.send_signal(signal.SIGCONT)
        old_daemon.wait(30)
    assert_clean(*streams)
