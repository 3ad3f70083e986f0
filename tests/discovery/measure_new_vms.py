"""Measures how long a new VM takes to exchange frames with a guest on every host.

Usage: tests/harness/run -s tests/discovery/measure_new_vms.py
"""

import os
import select
import struct
import time

import pytest

from harness import TapGuest
from harness.guest import ETHER_TYPE, parse_mac
from scripted_cloud import create_reporting_hosts, remove_domain, wait_for_vm, write_domain

SAMPLE_COUNT = 200


def send_frame(sender, destination_mac):
    header = destination_mac + parse_mac(sender.mac) + struct.pack("!H", ETHER_TYPE)
    os.write(sender.descriptor, header.ljust(60, b"\0"))


def wait_for_round_trips(guest, peers):
    """Each peer sends to `guest` every 2 ms, and `guest` answers."""
    mac = parse_mac(guest.mac)
    pending = {peer.descriptor: peer for peer in peers}
    deadline = time.monotonic() + 10
    while pending:
        assert time.monotonic() < deadline, f"{guest.name} is unreachable"
        for peer in pending.values():
            send_frame(peer, mac)
        while ready := select.select([guest.descriptor, *pending], [], [], 0.002)[0]:
            frame = os.read(ready[0], 2048)
            if ready[0] == guest.descriptor and frame[:6] == mac:
                send_frame(guest, frame[6:12])
            elif frame[:12] == parse_mac(pending.get(ready[0], guest).mac) + mac:
                del pending[ready[0]]


@pytest.mark.parametrize("evidence", ["libvirt", "first frame"])
def test_measure_new_vms(fleet, evidence):
    hosts = create_reporting_hosts(fleet, 5, adopted_count=3)
    peers = list(map(TapGuest, hosts))
    for peer in peers:
        peer.announce_address()
        wait_for_vm(fleet, peer.mac)
    delays_ms = []
    for index in range(SAMPLE_COUNT):
        guest = TapGuest(hosts[index % len(hosts)])
        start_time = time.monotonic()
        if evidence == "libvirt":
            write_domain(guest.host, guest)
        else:
            guest.announce_address()
        wait_for_round_trips(guest, peers)
        delays_ms.append((time.monotonic() - start_time) * 1000)
        guest.delete_guest()
        if evidence == "libvirt":
            remove_domain(guest.host, guest)
    delays_ms.sort()
    print(f"\n{evidence}: median {delays_ms[SAMPLE_COUNT // 2]:.0f} ms, "
          f"p99 {delays_ms[SAMPLE_COUNT * 99 // 100 - 1]:.0f} ms, maximum {delays_ms[-1]:.0f} ms")
