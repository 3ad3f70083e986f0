#!/usr/bin/env python3
"""Frames that are too large for the path between adopted hosts must arrive or get a too-big signal.

A Linux router with a route MTU of 1,400 lies between h1 and h2. h1's guest sends datagrams of 1,450
bytes, which it would fragment after a signal. With --control, the route's MTU is 1,600.
"""

import contextlib
import select
import socket
import threading

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import enter_namespace, poll_until, run_command, run_scenario

TIMEOUT_S = 8


def check_delivery(fleet, is_control):
    path_mtu = 1600 if is_control else 1400
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    run_command("sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.send_redirects=0",
                "net.ipv4.conf.switch.send_redirects=0")
    for host, peer in (fleet.hosts, fleet.hosts[::-1]):
        run_command("ip", "route", "add", host.address, "dev", "switch", "mtu", "lock", path_mtu)
        peer.run_shell(f"ip route add {host.address} via 192.0.2.250")
    fleet.adopt_hosts(receiver.host)
    sender.run_shell(f"ping -c 1 -w 20 {receiver.ipv4}")
    with enter_namespace(sender.name):
        send_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    stop_event = threading.Event()

    def send_datagrams():
        while not stop_event.wait(0.2):
            with contextlib.suppress(OSError):
                send_socket.sendto(bytes(1450), (receiver.ipv4, 9))

    fleet.adopt_hosts(sender.host)
    sender.run_shell(f"ping -c 5 -i 0.2 -w 20 {receiver.ipv4}")
    threading.Thread(target=send_datagrams, daemon=True).start()
    with enter_namespace(receiver.name):
        receive_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    receive_socket.bind((receiver.ipv4, 9))
    has_signal = poll_until(
        lambda: "mtu" in sender.run_shell(f"ip route get {receiver.ipv4}"), TIMEOUT_S)
    has_datagram = bool(select.select([receive_socket], [], [], 1)[0])
    stop_event.set()
    return not (has_signal or has_datagram), (
        f"in {TIMEOUT_S} s, a signal arrived: {has_signal}, a datagram arrived: {has_datagram}; "
        f"h1 has sent {sender.host.get_status()['counters']['control_sent']} control messages")


run_scenario(check_delivery, AdoptionFleet)
