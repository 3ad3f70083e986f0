#!/usr/bin/env python3
"""Loading a saved ruleset without a flush must keep two tenants' fragments apart.

`nft -f` then appends the saved rules to the existing chains. overlayd is down, so it does not
rewrite them. With --control, the file begins with `flush ruleset`.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import run_scenario, wait_for_delivery
from device_keeper import wait_for_mirror
from tenant_fragments import TEXT_COUNT, TEXTS, send_fragment


def check_isolation(fleet, is_control):
    first_pair = fleet.create_guests(1, 1)
    [host] = fleet.hosts
    host.create_bridge(200)
    pairs = (first_pair, [TapGuest(host, 200, guest.mac, f"{guest.port}b") for guest in first_pair])
    fleet.apply_entries(
        format_network(100), format_network(200),
        *(format_vm(guest.port, guest) for pair in pairs for guest in pair),
    )
    host.run_shell(
        "sysctl -qw net.bridge.bridge-nf-call-iptables=1; nft add table inet firewall; "
        "nft 'add chain inet firewall input { type filter hook input priority 0; }'; "
        "nft add rule inet firewall input ct state established accept")
    fleet.adopt_hosts(host)
    wait_for_mirror(host)
    for pair in pairs:
        wait_for_delivery(*pair)
    ruleset = host.run_shell("nft list ruleset")
    host.stop_daemon()
    host.run_command("nft", "-f", "-", input_text="flush ruleset\n" * is_control + ruleset)
    for index, is_first in ((0, True), (1, True), (1, False), (0, False)):
        send_fragment(*pairs[index], 7, is_first, TEXTS[index])
    contents = [b"".join(receiver.read_frames()) for _, receiver in pairs]
    counts = [[content.count(text) // TEXT_COUNT for text in TEXTS] for content in contents]
    expected = [[2, 0], [0, 2]]
    return counts != expected, f"fragments by receiver and tenant: {counts}, expected {expected}"


run_scenario(check_isolation, AdoptionFleet)
