#!/usr/bin/env python3
"""The time that a `tap` guest's own stack takes must not delay another tenant's frames.

vm3 is a namespace with a linear firewall of 64,000 rules. vm4 sends it 3 bursts of 500 datagrams.
--control puts the rules into a chain that no packet traverses.
"""

import socket
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, open_socket, run_isolated, run_shell

RULE_COUNT = 64000
BURST_COUNT = 3
BURST_SIZE = 500
# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 30


def install_firewall(fleet, is_active):
    hook = "type filter hook input priority 0;" if is_active else ""
    rules = "".join(f"ip saddr 172.16.{index // 250}.{index % 250} counter drop\n"
                    for index in range(RULE_COUNT))
    path = fleet.directory / "firewall.nft"
    path.write_text(f"table ip firewall {{\nchain input {{\n{hook}\n{rules}}}\n}}\n")
    run_shell(f"nft -f {path}", "vm3")


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1), format_vm(2, 2), format_vm(3, 1, "b"), format_vm(4, 2, "b")]
    )
    fleet.start_hosts()
    for vm_number, host_number in ((1, 1), (2, 2), (3, 1), (4, 2)):
        fleet.attach_guest(vm_number, host_number, moves_device=True)
    install_firewall(fleet, not is_control)
    if count_ping_replies(2, 1) == 0 or count_ping_replies(4, 3) == 0:
        raise SetupError("a network does not carry pings")
    receiver = open_socket("vm3", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    sender = open_socket("vm4", socket.AF_INET, socket.SOCK_DGRAM)
    delays_ms = []
    for _ in range(BURST_COUNT):
        stream = DatagramStream(2, 1)
        time.sleep(0.2)
        for _ in range(BURST_SIZE):
            sender.sendto(bytes(100), ("10.0.0.3", 9000))
        time.sleep(1.5)
        delays_ms.append(stream.finish_stream()["max_delay_ms"])
    is_bug = sorted(delays_ms)[BURST_COUNT // 2] > MAX_DELAY_MS
    print(f"{'BUG' if is_bug else 'OK'}: the other tenant's longest delays: {delays_ms} ms")
    return int(is_bug)


run_isolated(run_test)
