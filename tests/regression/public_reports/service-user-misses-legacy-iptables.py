#!/usr/bin/env python3
"""overlayd runs as an unprivileged user with the capabilities of overlayd.service and
adoption.conf. A FORWARD rule of iptables-legacy drops a guest's UDP to port 161 through
br_netfilter, and must still do so after the take-over.

It needs a kernel whose iptable_filter is built in. --control runs overlayd as root.
"""

import os
import time

from harness import Fleet, LinuxGuest, run_scenario
from report_setup import (count_datagrams, get_port_path, open_udp_socket, require_condition,
                          start_as_service_user)

DENIED_PORT, OPEN_PORT = 161, 162


def run_trial(fleet, is_control):
    require_condition(
        not os.path.exists("/sys/module/iptable_filter"),
        "iptable_filter is a module")
    sender, receiver = (LinuxGuest(host) for host in fleet.create_hosts(2))
    sender.host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1; "
                          f"iptables-legacy -A FORWARD -m physdev --physdev-in {sender.port} "
                          f"-p udp --dport {DENIED_PORT} -j DROP")
    sender.wait_for_ping(receiver.ipv4)
    client = open_udp_socket(sender, sender.ipv4)
    denied_socket, open_socket = (open_udp_socket(receiver, receiver.ipv4, port)
                                  for port in (DENIED_PORT, OPEN_PORT))
    require_condition(count_datagrams(client, denied_socket) == 0,
                      "the rule does not apply under kernel VXLAN")
    fleet.apply_inventory()
    if not is_control:
        start_as_service_user(sender.host)
    fleet.adopt_hosts()
    time.sleep(3)
    require_condition(count_datagrams(client, open_socket) == 100,
                      f"datagrams to port {OPEN_PORT} are lost")
    passed_count = count_datagrams(client, denied_socket)
    return passed_count > 0, (
        f"{passed_count} of 100 datagrams passed the rule of iptables-legacy after the take-over, "
        f"and 0 before; the port's path is {get_port_path(sender)}")


run_scenario(run_trial, Fleet, timeout_s=110)
