"""Guests' connections through a whole cutover, with their frames on the fast path."""

import signal
import time

from harness import DatagramStream, LinuxGuest, TcpStream, wait_until
from path_checks import adopt_host, assert_clean, assert_fast_path, create_adopted_pair, set_stage


def test_connections_survive_every_step(fleet):
    hosts = first_host, second_host = fleet.create_hosts(2)
    first, second = LinuxGuest(first_host), LinuxGuest(second_host)
    fleet.apply_inventory(keys_by_vm={first: "tags = [7, 9]", second: "tags = [9]"})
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


def test_open_lanes_lose_nothing_in_a_restart(fleet):
    first, second = create_adopted_pair(fleet)
    set_stage(fleet, "switched")
    # An ARP frame would wait for overlayd, with the guest's later frames behind it.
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
