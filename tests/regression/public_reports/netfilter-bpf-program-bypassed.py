#!/usr/bin/env python3
"""A host's firewall is a BPF program on netfilter's IPv4 forward hook, which Linux has since 6.4.
With br_netfilter it drops the IPv4 packets of the host's guests. After the take-over it must still
do so, unless the take-over is refused.

--control has an nftables chain with policy drop on the same hook.
"""

import socket

from bpf_loader import EXIT, MOVE_IMMEDIATE, attach_netfilter_program
from harness import Fleet, LinuxGuest, run_scenario
from report_setup import count_datagrams, get_port_path, open_udp_socket, require_condition

NF_INET_FORWARD, NF_DROP, PRIORITY = 2, 0, 10


def run_trial(fleet, is_control):
    sender, receiver = (LinuxGuest(host) for host in fleet.create_hosts(2))
    host = receiver.host
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1")
    sender.wait_for_ping(receiver.ipv4)
    client, server = (open_udp_socket(guest, guest.ipv4) for guest in (sender, receiver))
    require_condition(count_datagrams(client, server) == 100, "datagrams are lost without a filter")
    if is_control:
        host.run_command("nft", "add table ip filter; add chain ip filter forward "
                         f"{{ type filter hook forward priority {PRIORITY}; policy drop; }}")
    else:
        attach_netfilter_program(host, socket.AF_INET, NF_INET_FORWARD, PRIORITY,
                                 [(MOVE_IMMEDIATE, 0, 0, 0, NF_DROP), (EXIT, 0, 0, 0, 0)])
    require_condition(count_datagrams(client, server) == 0,
                      "the filter does not apply under kernel VXLAN")
    fleet.apply_inventory()
    take_over = host.take_over(check=False)
    if take_over.returncode == 3:
        return False, f"the take-over is refused: {take_over.output}"
    require_condition(take_over.returncode == 0, take_over.output)
    sender.host.take_over()
    passed_count = count_datagrams(client, server)
    return passed_count > 0, (
        f"{passed_count} of 100 datagrams passed the forward hook's filter after the "
        "take-over, and "
        f"0 before; the port's path is {get_port_path(receiver)}")


run_scenario(run_trial, Fleet, timeout_s=110)
