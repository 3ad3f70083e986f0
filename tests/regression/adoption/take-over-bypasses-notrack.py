#!/usr/bin/env python3
"""Tunnel packets that a host exempts from connection tracking must stay exempt after take-over.

The host has `udp dport 4789 notrack`, and a guest of an unmanaged peer starts FLOW_COUNT flows.
With --control, the rule also names vxlan_receive_port.
"""

import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import SetupError, enter_namespace, run_scenario

FLOW_COUNT = 1000
MAX_NEW_ENTRY_COUNT = 100
RULESET = """table ip firewall {
  chain prerouting { type filter hook prerouting priority raw; udp dport { PORTS } notrack; }
  chain output { type filter hook output priority raw; udp dport { PORTS } notrack; }
  chain input { type filter hook input priority 0; ct state established accept; }
}"""


def get_entry_count(host):
    return int(host.run_shell("sysctl -n net.netfilter.nf_conntrack_count"))


def count_new_entries(sender, receiver):
    sender.run_command("ping", "-c", 1, "-W", 5, receiver.ipv4)
    initial_count = get_entry_count(receiver.host)
    with enter_namespace(sender.name):
        for index in range(FLOW_COUNT):
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as output_socket:
                output_socket.sendto(b"x", (receiver.ipv4, 10000 + index))
            time.sleep(0.0005)
    return get_entry_count(receiver.host) - initial_count


def check_scenario(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        host.run_shell("sysctl -qew net.bridge.bridge-nf-call-iptables=0")
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    ruleset = RULESET.replace("PORTS", "4789, 14789" if is_control else "4789")
    receiver.host.run_command("nft", "-f", "-", input_text=ruleset)
    if (kernel_count := count_new_entries(sender, receiver)) > MAX_NEW_ENTRY_COUNT:
        raise SetupError(f"kernel VXLAN created {kernel_count} conntrack entries")
    receiver.host.start_daemon()
    if receiver.host.run_adopt("take-over", check=False).returncode == 3:
        return False, "take-over refuses"
    entry_count = count_new_entries(sender, receiver)
    return entry_count > MAX_NEW_ENTRY_COUNT, (
        f"{FLOW_COUNT} tenant flows created {entry_count} conntrack entries on the adopted host, "
        f"and {kernel_count} under kernel VXLAN")


run_scenario(check_scenario, AdoptionFleet)
