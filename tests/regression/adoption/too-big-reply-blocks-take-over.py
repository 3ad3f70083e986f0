#!/usr/bin/env python3
"""An adopted guest gets a too-big signal for IPv6 multicast. hand-back and take-over follow.

With --control, the packet fits.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet
from harness import SetupError, parse_mac, run_scenario, wait_for_delivery

REPLY_MAC = "02:4f:00:00:00:00"


def send_multicast(guest, ip_size):
    addresses = b"\xfd" + bytes(14) + b"\x01" + b"\xff\x02" + bytes(13) + b"\x01"
    header = struct.pack("!IHBB", 6 << 28, ip_size - 40, 17, 64) + addresses
    packet = header + struct.pack("!HHHH", 9, 9, ip_size - 40, 0)
    ethernet_header = parse_mac("33:33:00:00:00:01") + parse_mac(guest.mac) + b"\x86\xdd"
    os.write(guest.descriptor, ethernet_header + packet.ljust(ip_size, b"\0"))


def check_take_over(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(sender, receiver)
    send_multicast(sender, 1400 if is_control else 1560)
    time.sleep(1)
    has_signal = any(frame[6:12] == parse_mac(REPLY_MAC) for frame in sender.read_frames())
    if has_signal == is_control:
        raise SetupError(f"has_signal is {has_signal}, but is_control is {is_control}")
    sender.host.run_adopt("hand-back")
    sender.host.run_adopt("sync")
    result = sender.host.run_adopt("take-over", check=False)
    return result.returncode != 0, (
        f"take-over exited {result.returncode}: {' '.join(result.stderr.split())}"
    )


run_scenario(check_take_over, AdoptionFleet)
