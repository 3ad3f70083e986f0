"""Punts, restarts, underlay faults and moves in the middle of flows that stay in the kernel."""

import os
import signal
import socket
from pathlib import Path

import pytest

from flows import MIXED_SIZES, Sniffer, build_tcp_segment, pause_flows
from harness import LinuxGuest, TcpStream, run_command, wait_until
from harness.guest import parse_mac
from trial import WireUnderlay, create_twin, set_receive_cpu, set_static_neighbors

STAGES = pytest.mark.parametrize("stage", ["legacy", "switched"])
TUNNEL_PACKETS = "udp dport { 4789, 6081 }"


def move_guest(trial, guest, host):
    """Returns the downtime, whose frames a veth pair does not keep, unlike a TAP device."""
    trial.log_step(f"move to {host.name}")
    trial.fleet.run_overlayctl("vm", "move", guest.name, host.name, "--wait")
    times = []

    def on_prepared():
        set_receive_cpu(guest, "nic*")
        times.append(trial.log_step("downtime"))

    guest.migrate_guest(host, on_prepared)
    times.append(trial.log_step("arrival"))
    trial.fleet.run_overlayctl("wait", "--moves")
    trial.log_step("retirement")
    trial.wait_for_progress()
    return times


@STAGES
def test_punted_frames_keep_their_order(trial, stage):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second, rate=4000, sizes=MIXED_SIZES * 30 + (3000, 9000))
    trial.start_flows(first, second, rate=100, port=6000, sizes=MIXED_SIZES + (3000,),
                      addresses=("10.100.0.255", "ff02::1"), flow_count=2)
    trial.wait_for_fast_path(min_share=0.3)
    for step in ("expanded", "switched", "legacy"):
        trial.flows[0].wait_for_sent(4000)
        trial.set_stage(step)
    trial.check_traffic()


@STAGES
def test_oversize_frames_get_signals(trial, stage):
    first, second = trial.create_pair(stage, mtu=1500)
    max_size = 1450 if stage == "legacy" else 1438
    sizes = MIXED_SIZES * 20 + tuple(max_size - header + excess
                                     for header in (28, 48) for excess in (0, 1))
    trial.start_traffic(first, second, sizes=sizes)
    trial.wait_for_fast_path(min_share=0.3)
    trial.flows[0].wait_for_sent(4000)
    records = trial.check_traffic(max_fitting_size=max_size)
    assert all(set(record.signals.values()) == {max_size} for record in records)


@STAGES
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "term"])
def test_restart_loses_nothing(trial, stage, signal_number):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second)
    for host in trial.fleet.hosts * 2:
        trial.wait_for_fast_path()
        trial.log_step(f"stop on {host.name}")
        host.stop_daemon(signal_number)
        trial.flows[0].wait_for_sent(400)
        trial.log_step(f"start on {host.name}")
        host.start_daemon()
        trial.log_step(f"{host.name} is live")
    trial.wait_for_fast_path()
    trial.check_traffic()


@STAGES
def test_pause_and_handover_lose_nothing(trial, stage):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second, sizes=MIXED_SIZES * 100 + (3000,))
    host = first.host
    for count in (400, 2000, 8000):
        trial.wait_for_fast_path(min_share=0.5)
        trial.log_step(f"pause for {count} datagrams")
        host.daemon.send_signal(signal.SIGSTOP)
        trial.flows[0].wait_for_sent(count)
        host.daemon.send_signal(signal.SIGCONT)
        trial.log_step("continuation")
        trial.wait_for_fast_path(min_share=0.5)
        trial.log_step("handover")
        host.hand_over()
    trial.wait_for_fast_path(min_share=0.5)
    trial.check_traffic()


@STAGES
def test_long_restart_of_the_receiver_repeats_no_frame(trial, stage):
    first, second = trial.create_pair(stage)
    set_static_neighbors(first, second)
    flows = trial.start_flows(first, second)
    # The broadcasts wait in the socket, while the kernel delivers their paths' later frames.
    trial.start_flows(first, second, rate=400, port=6000, flow_count=16,
                      addresses=("10.100.0.255", "ff02::1"))
    for _ in range(2):
        flows.wait_for_sent(4000)
        trial.log_step("stop")
        with pause_flows(trial.flows):
            second.host.stop_daemon()
        flows.wait_for_sent(5500)
        trial.log_step("start")
        second.host.start_daemon()
        trial.wait_for_progress()
    trial.check_traffic()


@STAGES
@pytest.mark.skipif("PREVIOUS_RELEASE" not in os.environ, reason="needs the programs of 0.4.0")
def test_handover_from_the_previous_release_loses_nothing(trial, stage):
    fleet, release = trial.fleet, Path(os.environ["PREVIOUS_RELEASE"])
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    fleet.apply_inventory(keys_by_vm={first: "tags = [7, 9]"})
    trial.select_path()
    for host in fleet.hosts:
        host.start_daemon(bin_directory=release)
        host.take_over(bin_directory=release)
    trial.set_stage(stage)
    trial.start_traffic(first, second)
    for host in fleet.hosts:
        trial.flows[0].wait_for_sent(4000)
        trial.log_step(f"handover on {host.name}")
        host.hand_over()
    trial.wait_for_fast_path()
    trial.check_traffic()


@STAGES
def test_dead_path_loses_nothing(trial, stage):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second)
    trial.flows[0].wait_for_sent(4000)
    trial.wait_for_fast_path()
    trial.log_step("4 of 16 source ports are dead")
    trial.fleet.underlay.add_fault(f"{TUNNEL_PACKETS} udp sport & 3 == 0")
    trial.flows[0].wait_for_sent(6000)
    trial.wait_for_fast_path()
    trial.log_step("repair")
    trial.fleet.underlay.remove_faults()
    trial.flows[0].wait_for_sent(10000)
    trial.wait_for_fast_path()
    trial.check_traffic()


@STAGES
@pytest.mark.parametrize("match", [TUNNEL_PACKETS, "ip saddr 192.0.2.1"], ids=["both", "one_way"])
def test_outage_loses_nothing(trial, stage, match):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second)
    for count in (1500, 8000):
        trial.flows[0].wait_for_sent(6000)
        trial.wait_for_fast_path()
        trial.log_step(f"outage for {count} datagrams")
        trial.fleet.underlay.add_fault(match)
        trial.flows[0].wait_for_sent(count)
        trial.fleet.underlay.remove_faults()
        trial.log_step("repair")
    trial.wait_for_fast_path()
    trial.check_traffic()


@STAGES
def test_silent_mtu_fall_gives_signals(trial, stage):
    if trial.underlay is not WireUnderlay:
        pytest.skip("the fault would also drop aggregates of segments that fit")
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second, sizes=MIXED_SIZES[:-1] * 5 + (1400,))
    trial.wait_for_fast_path()
    trial.log_step("the MTU falls to 1400")
    trial.fleet.underlay.add_fault(f"{TUNNEL_PACKETS} ip length > 1400")
    trial.flows[0].wait_for_sent(8000)
    trial.wait_for_progress()
    trial.check_traffic(max_fitting_size=1338)


@STAGES
def test_move_keeps_flows(trial, stage):
    fleet = trial.fleet
    first, second = trial.create_pair(stage, 3)
    set_static_neighbors(first, second)
    trial.start_traffic(first, second)
    lossy_intervals = []
    for host in (fleet.hosts[2], fleet.hosts[0], fleet.hosts[1]):
        if first.host is not second.host:
            trial.wait_for_fast_path(first.host, second.host)
        lossy_intervals.append(move_guest(trial, second, host))
    trial.wait_for_fast_path(first.host, second.host)
    trial.check_traffic(lossy_intervals=lossy_intervals)


def test_owner_changes_beside_managed_and_unmanaged_peers(trial):
    fleet = trial.fleet
    guests = [LinuxGuest(host) for host in trial.create_hosts(3)]
    fleet.apply_inventory(keys_by_vm={guest: "tags = [7]" for guest in guests})
    host = fleet.hosts[0]
    trial.adopt_fleet("switched", fleet.hosts[1])
    trial.start_traffic(guests[0], guests[1])
    trial.start_traffic(guests[0], guests[2], port=6000)
    for stage in ("legacy", "switched", "expanded"):
        trial.log_step("take-over")
        host.take_over()
        trial.set_stage(stage)
        trial.wait_for_fast_path()
        trial.log_step("hand-back")
        host.hand_back()
        trial.wait_for_fast_path(fleet.hosts[1])
    trial.check_traffic()


@STAGES
@pytest.mark.parametrize("fault", ["none", "punts", "stages", "dead_path", "handover", "kill"])
def test_bulk_tcp_costs_other_tenant_nothing(trial, stage, fault):
    fleet = trial.fleet
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    twins = [create_twin(guest, guest.host, 200) for guest in (first, second)]
    fleet.apply_inventory(keys_by_vm={guest: "tags = [7]" for guest in fleet.guests})
    trial.adopt_fleet(stage)
    trial.start_traffic(first, second)
    twins[1].start_process("iperf", "iperf3", "--server")
    wait_until(lambda: "5201" in twins[1].run_shell("ss -ltn"), "iperf3 listens")
    twins[0].start_process("iperf", "iperf3", "--client", second.ipv4, "-P4", "-t60", "-b400M")
    trial.flows[0].wait_for_sent(4000)
    trial.wait_for_fast_path()
    trial.log_step(fault)
    if fault == "punts":
        twins[0].run_command("ping", "-qc100", "-i0.02", "-s3000", second.ipv4, check=False)
    elif fault == "stages":
        for step in ("expanded", "switched", "legacy", "switched"):
            trial.set_stage(step)
            trial.flows[0].wait_for_sent(1000)
    elif fault == "dead_path":
        fleet.underlay.add_fault(f"{TUNNEL_PACKETS} udp sport & 3 == 0")
    for host in fleet.hosts * 2 if fault in ("handover", "kill") else ():
        trial.log_step(f"{fault} on {host.name}")
        if fault == "handover":
            host.hand_over()
        else:
            host.stop_daemon(signal.SIGKILL)
            host.start_daemon()
        trial.wait_for_fast_path()
    trial.flows[0].wait_for_sent(6000)
    trial.wait_for_fast_path()
    trial.check_traffic()


@pytest.mark.parametrize("side", ["sender", "receiver"])
@pytest.mark.parametrize("peer", ["managed", "unmanaged"])
def test_punt_during_a_restart_loses_no_other_frame(trial, side, peer):
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    trial.fleet.apply_inventory()
    host = first.host if side == "sender" else second.host
    trial.adopt_fleet(*(["switched"] if peer == "managed" else ["legacy", host]))
    set_static_neighbors(first, second)
    flows = trial.start_flows(first, second)
    # The pair is then busy, and uses several source ports.
    flows.wait_for_sent(4000)
    trial.wait_for_fast_path(host, directions=["sent" if side == "sender" else "received"])
    host.stop_daemon(signal.SIGKILL)
    trial.log_step("punt")
    # A sender punts all of these. A receiver punts the tagged one from a managed peer, and those
    # from unknown addresses, which only an unmanaged peer passes.
    sources = [first.mac] + [f"52:54:00:99:99:{index:02x}" for index in range(64)]
    with first.enter_namespace(), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as handle:
        for source in sources:
            header = parse_mac(second.mac) + parse_mac(source) + bytes.fromhex("8100000588b6")
            handle.sendto(header + bytes(46), ("nic1", 0))
    flows.wait_for_sent(400)
    trial.log_step("start")
    host.start_daemon()
    trial.wait_for_progress()
    trial.check_traffic()


@STAGES
def test_receiver_restart_loses_no_fragment(trial, stage):
    first, second = trial.create_pair(stage)
    set_static_neighbors(first, second)
    flows = trial.start_flows(first, second, sizes=MIXED_SIZES * 10 + (3000,))
    for signal_number in (signal.SIGTERM, signal.SIGKILL) * 2:
        flows.wait_for_sent(4000)
        trial.wait_for_fast_path(second.host, directions=["received"], min_share=0.5)
        trial.log_step(signal_number.name)
        second.host.stop_daemon(signal_number)
        flows.wait_for_sent(400)
        trial.log_step("start")
        second.host.start_daemon()
        trial.wait_for_progress()
    trial.check_traffic()


@STAGES
@pytest.mark.parametrize("fault", ["partition", "crash"])
def test_long_silence_keeps_order_and_spares_other_peers(trial, stage, fault):
    fleet = trial.fleet
    first, second = trial.create_pair(stage, 3)
    set_static_neighbors(*fleet.guests)
    trial.start_traffic(first, second, has_tcp=False)
    trial.start_traffic(first, fleet.guests[2], port=6000)
    trial.wait_for_fast_path()
    start_time = trial.log_step(fault)
    if fault == "partition":
        for direction in ("saddr", "daddr"):
            fleet.underlay.add_fault(f"ip {direction} {second.host.address}")
    else:
        second.host.stop_daemon(signal.SIGKILL)
    trial.flows[0].wait_for_sent(18000)
    if fault == "partition":
        fleet.underlay.remove_faults()
    else:
        second.host.start_daemon()
    end_time = trial.log_step("repair")
    trial.wait_for_fast_path()
    records = trial.finish_traffic()
    trial.check_records(records[2:])
    trial.check_records(records[:2], lossy_intervals=[(start_time - 0.2, end_time)])


def test_whole_cutover_with_several_workers(trial):
    fleet = trial.fleet
    guests = [LinuxGuest(host) for host in trial.create_hosts(2) * 3]
    fleet.apply_inventory(keys_by_vm={guest: "tags = [7]" for guest in guests})
    trial.select_path()
    for index, guest in enumerate(guests[::2]):
        trial.start_traffic(guest, guests[1 + index // 2 * 2], port=5000 + 100 * index, rate=1000,
                            sizes=MIXED_SIZES * 100 + (3000,), has_tcp=index == 0)
    for host in fleet.hosts:
        host.write_config("workers = 3")
        trial.log_step(f"take-over of {host.name}")
        host.take_over()
        trial.wait_for_fast_path(min_share=0.5)
    for stage in ("switched", "legacy", "contracted"):
        trial.set_stage(stage)
        trial.wait_for_fast_path(min_share=0.5)
        trial.log_step("handover")
        fleet.hosts[0].hand_over()
        trial.wait_for_fast_path(min_share=0.5)
    trial.log_step("finalize")
    fleet.finalize_rollout()
    trial.wait_for_fast_path(min_share=0.5)
    trial.check_traffic()


@pytest.mark.parametrize("peer", ["managed", "unmanaged"])
@pytest.mark.parametrize("device", ["uplink", "router"])
def test_announced_mtu_fall_gives_signals_or_fragments(trial, peer, device):
    fleet = trial.fleet
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    fleet.apply_inventory()
    trial.adopt_fleet(*(["switched"] if peer == "managed" else ["legacy", first.host]))
    trial.start_flows(first, second)
    trial.connections.append(TcpStream(first, second))
    trial.wait_for_fast_path(first.host, directions=["sent"])
    trial.log_step(f"the MTU of the {device} falls to 1400")
    if device == "uplink":
        first.host.run_shell("ip link set eth0 mtu 1400")
    else:
        fleet.underlay.run_shell("ip route replace 192.0.2.2 dev h2-eth0 mtu lock 1400")
    trial.flows[0].wait_for_sent(8000)
    trial.wait_for_progress()
    trial.check_traffic(max_fitting_size=1350)


@pytest.mark.parametrize("direction", ["moving_receiver", "moving_sender"])
def test_move_beside_an_unmanaged_peer(trial, direction):
    fleet = trial.fleet
    hosts = trial.create_hosts(3)
    first, second = LinuxGuest(hosts[0]), LinuxGuest(hosts[1])
    hosts[2].create_network(first.vni)
    fleet.apply_inventory()
    hosts[0].start_agent()
    trial.adopt_fleet("switched", *hosts[1:])
    set_static_neighbors(first, second)
    trial.start_flows(*((first, second) if direction == "moving_receiver" else (second, first)))
    directions = ["received" if direction == "moving_receiver" else "sent"]
    lossy_intervals = []
    for host in (hosts[2], hosts[1]):
        trial.wait_for_fast_path(second.host, directions=directions)
        lossy_intervals.append(move_guest(trial, second, host))
    trial.wait_for_fast_path(second.host, directions=directions)
    trial.check_traffic(lossy_intervals=lossy_intervals)


@pytest.mark.parametrize("fault", ["dead_path", "outage", "mtu_fall", "stages"])
def test_fast_flow_keeps_its_order(trial, fault):
    if fault == "mtu_fall" and trial.underlay is not WireUnderlay:
        pytest.skip("the fault would also drop aggregates of datagrams that fit")
    first, second = trial.create_pair("switched")
    flows = trial.start_flows(first, second, rate=30000, flow_count=2)
    flows.wait_for_sent(60000)
    trial.wait_for_fast_path(first.host, directions=["sent"])
    trial.log_step(fault)
    if fault == "stages":
        for stage in ("legacy", "switched") * 3:
            trial.set_stage(stage)
            flows.wait_for_sent(10000)
    else:
        match = {"dead_path": "udp sport & 1 == 0", "outage": "", "mtu_fall": "ip length > 1400"}
        trial.fleet.underlay.add_fault(f"{TUNNEL_PACKETS} {match[fault]}")
        flows.wait_for_sent(20000 if fault == "outage" else 90000)
        trial.fleet.underlay.remove_faults()
        trial.log_step("repair")
    trial.wait_for_progress()
    trial.check_traffic(max_fitting_size=1338 if fault == "mtu_fall" else 1500)


def test_gro_keeps_the_order_of_a_punted_frame_and_the_next(trial):
    if trial.underlay is not WireUnderlay:
        pytest.skip("the uplinks have no GRO")
    first, second = trial.create_pair("switched")
    # As with a NIC's interrupt moderation, GRO then holds a packet until the next ones arrive.
    run_command("ip", "netns", "exec", second.host.name, "sh", "-c",
                "echo 5000000 > /sys/class/net/eth0/gro_flush_timeout")
    flows = trial.start_flows(first, second, rate=8000, flow_count=2,
                              sizes=MIXED_SIZES * 5 + (3000,))
    flows.wait_for_sent(20000)
    trial.wait_for_fast_path(first.host, directions=["sent"], min_share=0.3)
    trial.check_traffic()


def test_small_segment_does_not_overtake_one_that_stays_in_the_vxlan_device(trial):
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    trial.fleet.apply_inventory()
    host = second.host
    trial.adopt_fleet("legacy", host)
    set_static_neighbors(first, second)
    set_receive_cpu(host, "eth0")
    # Only the other direction has traffic, so nothing flushes the device's GRO list.
    flows = trial.start_flows(second, first)
    sniffer = Sniffer(second)

    def is_delivered_by_kernel():
        start_count = host.get_status()["counters"].get("kernel_delivered", 0)
        first.wait_for_ping(second.ipv4)
        return host.get_status()["counters"].get("kernel_delivered", 0) > start_count

    wait_until(is_delivered_by_kernel, "the guest's flow group is on the fast path")
    # This stands in for a CPU that stalls for several periods.
    run_command("ip", "netns", "exec", host.name, "sh", "-c",
                f"echo 1500000000 > /sys/class/net/{host.get_vxlan_name(100)}/gro_flush_timeout")
    with first.enter_namespace(), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as handle:
        handle.sendto(build_tcp_segment(first, second, 0, b"early" * 200), ("eth0", 0))
        flows.wait_for_sent(800)
        handle.sendto(build_tcp_segment(first, second, 5000, b"later"), ("eth0", 0))
    wait_until(lambda: sniffer.count_frames(b"early") and sniffer.count_frames(b"later"),
               "both segments have arrived")
    assert sniffer.find_frame(b"early") < sniffer.find_frame(b"later")
    trial.check_traffic()


@STAGES
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="in some runs, several CPUs record a path's frames out of wire order")
def test_dead_path_does_not_stall_bulk_tcp(trial, stage):
    first, second = trial.create_pair(stage)
    set_static_neighbors(first, second)
    # These flows share the lanes of the connections, and show how long those stall.
    flows = trial.start_flows(first, second, flow_count=64)
    second.start_process("iperf", "iperf3", "--server")
    wait_until(lambda: "5201" in second.run_shell("ss -ltn"), "iperf3 listens")
    first.start_process("iperf", "iperf3", "--client", second.ipv4, "-P6", "-t60", "-b400M")
    flows.wait_for_sent(4000)
    trial.wait_for_fast_path(first.host, directions=["sent"])
    start_time = trial.log_step("8 of 16 source ports are dead")
    trial.fleet.underlay.add_fault(f"ip saddr 192.0.2.1 {TUNNEL_PACKETS} udp sport & 1 == 0")
    flows.wait_for_sent(6000)
    [record] = trial.check_traffic()
    assert max(arrival_time - record.sent[number][0] for number, arrival_time in record.arrivals
               if arrival_time > start_time) < 1.5


def test_receiver_restart_keeps_punted_frames(trial):
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    trial.fleet.apply_inventory()
    # Like a managed sender that has not paused yet, an unmanaged one sends nothing again.
    trial.adopt_fleet("legacy", second.host)
    flows = trial.start_flows(first, second, rate=500, flow_count=2,
                              addresses=("10.100.0.255", "ff02::1"))
    flows.wait_for_progress()
    trial.log_step("restart")
    second.host.stop_daemon()
    flows.wait_for_sent(16)
    second.host.start_daemon()
    flows.wait_for_progress()
    trial.check_traffic()


@pytest.mark.parametrize("peer", ["legacy", "switched", "unmanaged"])
@pytest.mark.parametrize("worker_count", [1, 3])
def test_restart_keeps_the_slow_path(trial, peer, worker_count):
    first, second = (LinuxGuest(host) for host in trial.create_hosts(2))
    trial.fleet.apply_inventory()
    host = first.host
    host.write_config(f"workers = {worker_count}")
    trial.adopt_fleet(*(["legacy", host] if peer == "unmanaged" else [peer]))
    set_static_neighbors(first, second)
    # Fragments block their routes and flow groups, and broadcasts have none.
    trial.start_traffic(first, second, has_tcp=False, rate=1000, sizes=MIXED_SIZES * 10 + (3000,))
    for sender, receiver, port in ((first, second, 6000), (second, first, 6100)):
        trial.start_flows(sender, receiver, rate=200, port=port, flow_count=2,
                          addresses=("10.100.0.255", "ff02::1"))
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        trial.wait_for_fast_path(host, min_share=0.3)
        trial.log_step(signal_number.name)
        # A crash takes the frames that the process has read, so it must have none.
        with pause_flows(trial.flows):
            host.stop_daemon(signal_number)
        trial.flows[0].wait_for_sent(500)
        trial.log_step("start")
        host.start_daemon()
        trial.wait_for_progress()
    trial.check_traffic()


@STAGES
@pytest.mark.parametrize("count", [5000, 7000])
def test_backlog_of_a_long_restart_arrives_in_order(trial, stage, count):
    first, second = trial.create_pair(stage)
    trial.start_traffic(first, second)
    expired_intervals = []
    for _ in range(2):
        trial.flows[0].wait_for_sent(4000)
        trial.wait_for_fast_path()
        stop_time = trial.log_step("stop")
        second.host.stop_daemon()
        trial.flows[0].wait_for_sent(count)
        trial.log_step("start")
        second.host.start_daemon()
        # A sender holds a frame for 6 s. The interval is empty after a shorter restart.
        expired_intervals.append((stop_time, trial.log_step("live") - 6))
    trial.wait_for_fast_path()
    toward_host, from_host = trial.finish_traffic()
    trial.check_records([toward_host], lossy_intervals=expired_intervals)
    # The leases of the stopped host end meanwhile.
    trial.check_records([from_host], lossy_intervals=[(0, float("inf"))])
