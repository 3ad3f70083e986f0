#!/usr/bin/env python3
"""In a stateful network, a first rule that denies router advertisements or DHCP answers never
matches.

`rule add` accepts both rules without a warning. A guest then becomes another guest's IPv6 default
router, and answers its DHCP port. A refusal of the rules, or a warning, counts as a fix. --control
leaves the network stateless. --tap uses `tap` ports.
"""

import socket
import struct

from harness import Fleet, open_socket, poll_until, run_scenario, wait_until
from rules_setup import (DB_TAG, NETWORK, WEB_TAG, UdpFlow, create_guests, set_network)

DATAGRAM_COUNT = 10
ROUTER_ADVERTISEMENT = struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, 1800, 0, 0)


def run_test(fleet, is_control):
    web, db = create_guests(fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG])])
    db.run_shell("sysctl -qw net.ipv6.conf.eth0.forwarding=0 net.ipv6.conf.eth0.accept_ra=2")
    answers = UdpFlow(web, db, 68, client_port=67).open_flow()
    wait_until(lambda: "fe80" in web.run_shell("ip -6 address show eth0 -tentative"),
               "web has a link-local address")
    set_network(fleet, f"--stateful={str(not is_control).lower()}")
    for match in (["--protocol=icmpv6", "--icmp-types=router-advertisement"],
                  ["--protocol=udp", "--ports=68"]):
        result = fleet.run_overlayctl("rule", "add", NETWORK, "deny", f"--from={WEB_TAG}", *match,
                                      "--wait", check=False)
        print(result.output)
        if result.returncode in (2, 3) or "warning" in result.output.lower():
            return False, "`rule add` refuses the rule or warns"
    answer_count = answers.count_requests(DATAGRAM_COUNT)
    with open_socket(web.name, socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6) as router:
        router.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        with web.enter_namespace():
            router.sendto(ROUTER_ADVERTISEMENT, ("ff02::1", 0, 0, socket.if_nametoindex("eth0")))
    route = poll_until(lambda: db.run_shell("ip -6 route show default").strip(), 2)
    print(fleet.run_overlayctl("rule", "list", NETWORK).stdout)
    print(fleet.run_overlayctl("trace", "web", "db", "--protocol=udp", "--port=68").stdout)
    return (
        bool(route or answer_count),
        f"under the denials, db got {answer_count} of {DATAGRAM_COUNT} datagrams from port 67 to "
        f"port 68, and its IPv6 default route is '{route[:48]}'",
    )


run_scenario(run_test, Fleet, 110)
