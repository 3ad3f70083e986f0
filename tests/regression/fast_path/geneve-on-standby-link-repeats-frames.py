#!/usr/bin/env python3
"""Geneve that starts to arrive on another device must arrive once, without false events.

The receiver's host has a second veth link, which `take-over` was not told about. At `switched`, the
router moves its route to that link, under one TCP connection and 48 UDP flows. The underlay drops
nothing. With --control, the link is named with `--uplink`.
"""

import time

from fast_path_setup import add_neighbors, serialize_links, set_stage, wait_for_fast_path
from harness import DatagramStream, Fleet, LinuxGuest, TcpStream, run_scenario


def check_failover(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender, receiver = (LinuxGuest(host) for host in hosts)
    add_neighbors(sender, receiver)
    link = fleet.underlay.create_link(receiver.host, "eth1")
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    sender.host.take_over()
    receiver.host.take_over(*(["--uplink=eth0", "--uplink=eth1"] if is_control else []))
    for stage in ("expanded", "switched"):
        set_stage(fleet, stage)
    wait_for_fast_path(sender, receiver)
    connection = TcpStream(sender, receiver)
    streams = [DatagramStream(sender, receiver, 40) for _ in range(48)]
    for device in (link, "h2-eth0", link, "h2-eth0", link):
        time.sleep(3)
        fleet.underlay.run_shell(f"ip route replace {receiver.host.address} dev {device}")
    time.sleep(3)
    connection.finish_stream()
    reports = [stream.finish_stream(1) for stream in streams]
    repeated_count = sum(len(report.duplicated) for report in reports)
    counters = sender.host.get_counters()
    event_count = counters.get("too_big_suspected", 0)
    return repeated_count or event_count, (
        f"{repeated_count} datagrams arrived twice and "
        f"{sum(len(report.lost) for report in reports)} were lost; the sender counts "
        f"{counters.get('resent', 0)} frames sent again and {event_count} suspected too-big events")


run_scenario(check_failover, Fleet, timeout_s=110)
