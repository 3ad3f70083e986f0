#!/usr/bin/env python3
"""A rule for protocol 51 (AH), 135, 139 (HIP) or 140 is accepted, but matches no IPv6 packet.

A denial is therefore bypassed over IPv6, and `trace` does not agree with the hosts. A refusal of
the rule counts as a fix. --control uses protocol 50 (ESP). --tap uses `tap` ports.
"""

import socket
import struct

from harness import Fleet, SetupError, open_socket, run_scenario, wait_until
from rules_setup import (DB_TAG, NETWORK, WEB_TAG, UdpFlow, create_guests, get_family, read_json,
                         receive_datagrams)

PACKET_COUNT = 10
# An authentication header of 24 bytes, in tunnel mode, before the first byte of an IPv6 header.
PAYLOAD = struct.pack("!BBHII12x", socket.IPPROTO_IPV6, 4, 0, 0x1000, 1) + b"\x60".ljust(40, b"\0")


def count_delivered(sender, receiver, address, protocol):
    with (open_socket(sender.name, get_family(address), socket.SOCK_RAW, protocol) as source,
          open_socket(receiver.name, get_family(address), socket.SOCK_RAW, protocol) as sink):
        for _ in range(PACKET_COUNT):
            source.sendto(PAYLOAD, (address, 0))
        return len(receive_datagrams(sink))


def run_test(fleet, is_control):
    protocol = 50 if is_control else 51
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG])])
    for is_ipv6 in (False, True):
        UdpFlow(web, db, 5000, is_ipv6=is_ipv6).open_flow()
    for address in (db.ipv4, db.ipv6):
        wait_until(lambda: count_delivered(web, db, address, protocol) == PACKET_COUNT,
                   f"protocol {protocol} reaches {address} without rules", 10)
    result = fleet.run_overlayctl("rule", "add", NETWORK, "deny",
                                  f"--protocol={protocol}", "--wait", check=False)
    print(result.output)
    if result.returncode in (2, 3):
        return False, f"the rule for protocol {protocol} is refused"
    if result.returncode != 0:
        raise SetupError(f"rule add exited {result.returncode}")
    ipv4_count, ipv6_count = (count_delivered(web, db, address, protocol)
                              for address in (db.ipv4, db.ipv6))
    trace = read_json(fleet, "trace", "web", "db", f"--protocol={protocol}",
                      f"--source-ip={web.ipv6}", f"--destination-ip={db.ipv6}")
    return (
        ipv4_count + ipv6_count > 0,
        f"under `deny --protocol {protocol}`, {ipv4_count} of {PACKET_COUNT} IPv4 packets and "
        f"{ipv6_count} of {PACKET_COUNT} IPv6 packets arrived; trace of the IPv6 packet says "
        f"{trace['verdict']}",
    )


run_scenario(run_test, Fleet, 110)
