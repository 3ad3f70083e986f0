#!/usr/bin/env python3
"""The host's rules for tunnel packets must see the mark that a bridge rule gave the frame.

Kernel VXLAN keeps that mark for its route lookup and for the `output` hook. A routing rule and then
a firewall rule discard the marked packets. With --control, the host is not adopted.
"""

import time

from fast_path_setup import add_neighbors, open_udp_socket, read_numbers, wait_for_fast_path
from harness import Fleet, LinuxGuest, SetupError, run_scenario

DATAGRAM_COUNT = 50
MARKED_PORT = 7000


def count_datagrams(client, server):
    # overlayd may take this long to read a rule.
    time.sleep(0.5)
    for _ in range(DATAGRAM_COUNT):
        client.sendto(bytes(4), server.getsockname())
        time.sleep(0.005)
    return len(read_numbers(server))


def check_rules(fleet, is_control):
    sender, receiver = map(LinuxGuest, fleet.create_hosts(2))
    host = sender.host
    add_neighbors(sender, receiver)
    fleet.apply_inventory()
    host.run_shell(f"""nft add table bridge marks
        nft 'add chain bridge marks forward {{ type filter hook forward priority 0; }}'
        nft add rule bridge marks forward udp dport {MARKED_PORT} meta mark set 5""")
    if not is_control:
        host.take_over()
        wait_for_fast_path(sender)
    client = open_udp_socket(sender, sender.ipv4)
    server = open_udp_socket(receiver, receiver.ipv4, MARKED_PORT)
    if count_datagrams(client, server) != DATAGRAM_COUNT:
        raise SetupError("datagrams are lost without a rule")
    host.run_shell("ip rule add fwmark 5 blackhole")
    routed_count = count_datagrams(client, server)
    host.run_shell("""ip rule delete fwmark 5 blackhole
        nft add table ip filter
        nft 'add chain ip filter output { type filter hook output priority 0; }'
        nft add rule ip filter output meta mark 5 drop""")
    filtered_count = count_datagrams(client, server)
    return routed_count + filtered_count > 0, (
        f"{routed_count} of {DATAGRAM_COUNT} marked datagrams passed the routing rule, and "
        f"{filtered_count} passed the firewall rule")


run_scenario(check_rules, Fleet, timeout_s=110)
