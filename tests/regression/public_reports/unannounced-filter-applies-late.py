#!/usr/bin/env python3
"""A new rule of iptables-legacy must apply to the next frame, even while overlayd does not run.

Linux announces no change of those tables. --control adds the rule with iptables-nft.
"""

import signal

from harness import Fleet, run_scenario, wait_until
from report_setup import count_datagrams, create_adopted_pair, open_udp_socket


def run_trial(fleet, is_control):
    sender, receiver = create_adopted_pair(fleet)
    host = sender.host
    sender.wait_for_ping(receiver.ipv4)
    client, server = (open_udp_socket(guest, guest.ipv4) for guest in (sender, receiver))
    wait_until(lambda: count_datagrams(client, server, 20) == 20
               and host.get_counters().get("sent_bypass"), "the datagrams take the bypass")
    host.daemon.send_signal(signal.SIGSTOP)
    host.run_shell(f"iptables-{'nft' if is_control else 'legacy'} -A OUTPUT -p udp -j DROP")
    passed_count = count_datagrams(client, server, 20)
    host.daemon.send_signal(signal.SIGCONT)
    return passed_count > 0, f"{passed_count} of 20 datagrams passed the new rule"


run_scenario(run_trial, Fleet, timeout_s=110)
