#!/usr/bin/env python3
"""Behind a VXLAN device with `dev`, each oversize frame for another host must get its signal.

The frames are multicast, from a shared or unlisted address, or on a bridge with a gateway. Local
guests must get theirs unchanged, without a signal. With --control, the device has no `dev`.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import parse_mac, poll_until, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:07"
UNLISTED_MAC = "02:aa:aa:aa:aa:aa"
GROUP_MAC = "33:33:00:00:00:42"
PAYLOAD_SIZE = 3000
PACKET_TOO_BIG = 2


def build_frame(source_mac, destination_mac):
    prefix = b"\xff\x02" if destination_mac == GROUP_MAC else b"\xfd\x00"
    return (parse_mac(destination_mac) + parse_mac(source_mac) + b"\x86\xdd"
            + struct.pack("!IHBB", 6 << 28, PAYLOAD_SIZE, 253, 64)
            + b"\xfd\x00" + bytes(13) + b"\x01" + prefix + bytes(13) + b"\x42"
            + os.urandom(PAYLOAD_SIZE))


def is_signal_for(reply, frame):
    return (reply[:6] == frame[6:12] and reply[54:55] == bytes([PACKET_TOO_BIG])
            and reply[62:948] == frame[14:900])


def check_signals(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        host.create_bridge(100, "" if is_control else "dev eth0")
    sender, gateway, remote = (TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
                               for index, host in enumerate((hosts[0], *hosts), 1))
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("sender", sender, shared),
        format_vm("gateway", gateway, "is_gateway = true"), format_vm("remote", remote, shared),
    )
    fleet.adopt_hosts(sender.host)
    for guest in (sender, gateway):
        guest.host.run_shell(f"ip link set {guest.port} mtu 9000")
        wait_for_delivery(guest, remote)
    # The sender and its addresses, the local receiver, and whether a signal is expected.
    cases = [(sender, sender.mac, GROUP_MAC, gateway, True),
             (sender, sender.mac, remote.mac, None, True),
             (sender, SHARED_MAC, remote.mac, None, True),
             (gateway, UNLISTED_MAC, remote.mac, None, True),
             (gateway, UNLISTED_MAC, GROUP_MAC, sender, True),
             (sender, sender.mac, UNLISTED_MAC, gateway, False),
             (gateway, gateway.mac, sender.mac, sender, False)]
    failures = []
    for guest, source_mac, destination_mac, receiver, needs_signal in cases:
        frame, replies = build_frame(source_mac, destination_mac), []

        def has_signal():
            replies.extend(guest.read_frames())
            return any(is_signal_for(reply, frame) for reply in replies)

        os.write(guest.descriptor, frame)
        time.sleep(0.2)
        if poll_until(has_signal, 3 if needs_signal else 0) != needs_signal:
            failures.append(f"{source_mac} to {destination_mac}: wrong signal count")
        if receiver and receiver.read_frames().count(frame) != 1:
            failures.append(f"{source_mac} to {destination_mac}: wrong local copy count")
    return bool(failures), "; ".join(failures) or f"{len(cases)} cases passed"


run_scenario(check_signals, AdoptionFleet)
