#!/usr/bin/env python3
"""Two tenants' equal IPv4 and IPv6 fragments must stay apart whatever happens to the ruleset.

The host has br_netfilter and conntrack. The guests are local, so they need no overlayd. The faults
accumulate. With --control, the tenants' identifications differ.
"""

import itertools
import os
import signal
import struct

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import parse_mac, poll_until, run_scenario, wait_until
from device_keeper import get_keeper_pid, wait_for_mirror
from tenant_fragments import PAYLOAD_SIZE, TEXT_COUNT, TEXTS, send_fragment

FIREWALL = """flush ruleset
table inet firewall {
  chain input { type filter hook input priority 0; ct state established accept; }
}
"""


def send_ipv6_fragment(sender, receiver, identification, is_first, text):
    addresses = b"".join(b"\xfd" + bytes(14) + bytes([index]) for index in (1, 2))
    os.write(sender.descriptor, parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x86\xdd"
             + struct.pack("!IHBB", 6 << 28, 8 + PAYLOAD_SIZE, 44, 64) + addresses
             + struct.pack("!BBHI", 253, 0, 1 if is_first else PAYLOAD_SIZE, identification)
             + text * TEXT_COUNT)


def check_isolation(fleet, is_control):
    first_pair = fleet.create_guests(1, 1)
    host = first_pair[0].host
    host.create_bridge(200)
    pairs = (first_pair, [TapGuest(host, 200, guest.mac, f"{guest.port}b") for guest in first_pair])
    fleet.apply_entries(
        format_network(100), format_network(200),
        *(format_vm(guest.port, guest) for pair in pairs for guest in pair),
    )
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1 "
                   "net.bridge.bridge-nf-call-ip6tables=1")
    host.run_command("nft", "-f", "-", input_text=FIREWALL)
    fleet.adopt_hosts(host)
    identifications = itertools.count(7, 2)
    failures = []

    def check_fragments(step):
        for send in (send_fragment, send_ipv6_fragment):
            identification = next(identifications)
            for index, is_first in ((0, True), (1, True), (1, False), (0, False)):
                send(*pairs[index], identification + index * is_control, is_first, TEXTS[index])
            contents = [b"", b""]

            def count_fragments():
                for index, (_, receiver) in enumerate(pairs):
                    contents[index] += b"".join(receiver.read_frames())
                return [[content.count(text) // TEXT_COUNT for text in TEXTS]
                        for content in contents]

            if not poll_until(lambda: count_fragments() == [[2, 0], [0, 2]], 2):
                failures.append(f"{send.__name__} {step}: {count_fragments()}")

    check_fragments("after the take-over")
    wait_for_mirror(host)
    saved_ruleset = host.run_shell("nft list ruleset")
    host.stop_daemon(signal.SIGKILL)
    keeper_pid = get_keeper_pid()
    os.kill(keeper_pid, signal.SIGSTOP)
    host.run_command("nft", "-f", "-", input_text="flush ruleset\n" + saved_ruleset)
    check_fragments("after loading a saved ruleset")
    host.run_command("nft", "-f", "-", input_text=FIREWALL)
    check_fragments("after a flush")
    os.kill(keeper_pid, signal.SIGCONT)
    wait_until(lambda: "table inet overlayd\n" in host.run_shell("nft list tables"),
               "the device keeper has restored the tables")
    os.kill(keeper_pid, signal.SIGKILL)
    wait_until(lambda: "overlayd-mirror" not in host.run_shell("nft list tables"),
               "the device keeper has ended")
    check_fragments("without any process")
    return bool(failures), f"wrong deliveries: {failures}"


run_scenario(check_isolation, AdoptionFleet)
