#!/usr/bin/env python3
"""A rule that follows the take-over must not let fragments past a filter or to another tenant.

A source filter gets the priority of the reassembly, where it sees masked addresses. The fragments
that it denies must not arrive, and others must again once it has another priority. With --control,
it has that priority from the start. With --zones, a bridge firewall gives two networks one zone
instead, which needs Debian's kernel.
"""

import sys
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from debian_kernel import run_on_debian_kernel
from harness import poll_until, run_scenario, wait_for_delivery
from tenant_fragments import TEXT_COUNT, TEXTS, send_fragment

SOURCE_FILTER = """add table ip firewall; delete table ip firewall
table ip firewall {{
  chain sources {{ type filter hook prerouting priority {}; iifname br100 ip saddr 10.0.0.1 drop; }}
}}
"""
ZONES = """add table bridge firewall; delete table bridge firewall
table bridge firewall {{
  chain zones {{
    type filter hook prerouting priority -300
    ct zone set meta ibrname map {{ br100: 1, br200: {} }}
  }}
}}
"""
HAS_ZONES = "--zones" in sys.argv


def count_fragments(pairs, identification):
    for index, is_first in ((0, True), (1, True), (1, False), (0, False)):
        send_fragment(*pairs[index], identification, is_first, TEXTS[index])
    time.sleep(0.5)
    contents = [b"".join(receiver.read_frames()) for _, receiver in pairs]
    return [[content.count(text) // TEXT_COUNT for text in TEXTS] for content in contents]


def check_fragments(fleet, is_control):
    first_pair = fleet.create_guests(1, 1)
    [host] = fleet.hosts
    host.create_bridge(200)
    pairs = (first_pair, [TapGuest(host, 200, guest.mac, f"{guest.port}b") for guest in first_pair])
    fleet.apply_entries(format_network(100), format_network(200),
                        *(format_vm(guest.port, guest) for pair in pairs for guest in pair))
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1")
    host.start_daemon()
    host.run_adopt("take-over", *(["--clsact"] if HAS_ZONES else []))
    for pair in pairs:
        wait_for_delivery(*pair)

    def load_rules(is_safe):
        rules = (ZONES.format(2 if is_safe else 1) if HAS_ZONES
                 else SOURCE_FILTER.format(-450 if is_safe else -400))
        host.run_command("nft", "-f", "-", input_text=rules)
        poll_until(lambda: ("firewall" in fleet.get_status()["hosts"][0]["error"]) != is_safe, 10)

    safe_counts = [[2 if HAS_ZONES else 0, 0], [0, 2]]
    load_rules(is_safe=is_control)
    counts = count_fragments(pairs, 7)
    load_rules(is_safe=True)
    later_counts = count_fragments(pairs, 8)
    expected_counts = safe_counts if is_control else [[0, 0], [0, 0 if HAS_ZONES else 2]]
    return (counts, later_counts) != (expected_counts, safe_counts), (
        f"fragments by receiver and tenant: {counts}, and {later_counts} after the correction")


if HAS_ZONES:
    run_on_debian_kernel("nf_conntrack_bridge")
run_scenario(check_fragments, AdoptionFleet)
