#!/usr/bin/env python3
"""take-over must refuse a bridge firewall that tracks without zones, and so mixes fragments.

With a zone for each bridge it must proceed, and the tenants' fragments must stay apart. With
--control, the firewall has its zones from the start.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import run_scenario
from debian_kernel import run_on_debian_kernel
from tenant_fragments import TEXT_COUNT, TEXTS, send_fragment

FIREWALL = """table bridge firewall {
  chain forward { type filter hook forward priority 0; ct state established accept; }
}
"""
ZONES = """table bridge zones {
  chain raw {
    type filter hook prerouting priority -300; ct zone set meta ibrname map { br100: 1, br200: 2 }
  }
}
"""


def check_isolation(fleet, is_control):
    first_pair = fleet.create_guests(1, 1)
    host = first_pair[0].host
    host.create_bridge(200)
    pairs = (first_pair, [TapGuest(host, 200, guest.mac, f"{guest.port}b") for guest in first_pair])
    fleet.apply_entries(
        format_network(100), format_network(200),
        *(format_vm(guest.port, guest) for pair in pairs for guest in pair),
    )
    host.run_command("nft", "-f", "-", input_text=FIREWALL)
    host.start_daemon()
    if not is_control:
        result = host.run_adopt("take-over", "--clsact", check=False)
        if "table bridge firewall" not in result.stderr or host.get_owner() == "overlayd":
            return True, f"take-over exited {result.returncode}: {result.stderr!r}"
    host.run_command("nft", "-f", "-", input_text=ZONES)
    host.run_adopt("take-over", "--clsact")
    for index, is_first in ((0, True), (1, True), (1, False), (0, False)):
        send_fragment(*pairs[index], 7, is_first, TEXTS[index])
    time.sleep(1)
    contents = [b"".join(receiver.read_frames()) for _, receiver in pairs]
    counts = [[content.count(text) // TEXT_COUNT for text in TEXTS] for content in contents]
    return counts != [[2, 0], [0, 2]], f"fragments by receiver and tenant: {counts}"


run_on_debian_kernel("nf_conntrack_bridge")
run_scenario(check_isolation, AdoptionFleet)
