#!/usr/bin/env python3
"""Two kinds of inbound frames must pass an ingress filter with a `flowid` on a VXLAN device.

They are IPv6 fragments on a host with connection tracking, and any frame with a class from :8000.
With --control, the filters have no `flowid`.
"""

import os
import struct
import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, parse_mac, run_scenario, wait_for_delivery

PROTOCOL_FRAGMENT, PROTOCOL_EXPERIMENT = 44, 253
FRAGMENT_SIZE = 1448


def count_fragments(sender, receiver):
    for offset_and_flag in (1, FRAGMENT_SIZE):
        os.write(sender.descriptor,
                 parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x86\xdd"
                 + struct.pack("!IHBB", 6 << 28, FRAGMENT_SIZE + 8, PROTOCOL_FRAGMENT, 64)
                 + b"".join(b"\xfd" + bytes(14) + bytes([index]) for index in (1, 2))
                 + struct.pack("!BBHI", PROTOCOL_EXPERIMENT, 0, offset_and_flag, 1)
                 + bytes(FRAGMENT_SIZE))
    time.sleep(1)
    return sum(frame[12:14] == b"\x86\xdd" and frame[20] == PROTOCOL_FRAGMENT
               for frame in receiver.read_frames())


def check_filter(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    fleet.apply_guests(local, remote)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(remote, local)
    local.host.run_shell(
        "sysctl -w net.bridge.bridge-nf-call-ip6tables=1; tc qdisc add dev vxlan100 ingress; "
        "nft 'add table inet host; add chain inet host input { type filter hook input priority 0; "
        "}; add rule inet host input ct state established accept'")

    def set_filter(class_id):
        local.host.run_shell(
            "tc filter del dev vxlan100 parent ffff:; tc filter add dev vxlan100 parent ffff: "
            f"u32 match u32 0 0 {'' if is_control else 'flowid ' + class_id}")

    set_filter(":1")
    fragment_count = count_fragments(remote, local)
    set_filter(":8001")
    frame_count = count_delivered(remote, local)
    return (fragment_count, frame_count) != (2, 20), (
        f"{fragment_count} of 2 fragments passed class :1, and {frame_count} of 20 frames :8001")


run_scenario(check_filter, AdoptionFleet)
