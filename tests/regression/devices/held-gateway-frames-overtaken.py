#!/usr/bin/env python3
"""B3: a gateway's flow from an unlisted address must keep its order across a format switch.

h1 runs $PREVIOUS_RELEASE and has the gateway of a network with rules. h2 misses
the addition of an unrelated VM for about 2 s, so it holds the first frames of a new address.
Meanwhile h1 switches to Geneve or, with --handover, is upgraded. --control omits that step.
"""

import os
import socket
import struct
import sys
import time

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell, wait_until

ETHER_TYPE = 0x88B5
BURST_SIZE = 20


def run_test(is_control):
    fleet = DeviceFleet(
        3, [format_vm(1, 1, extra_lines="is_gateway = true"), format_vm(2, 2)],
        network_lines='rules = [{ action = "deny", source_tag = 7 }]',
    )
    fleet.get_host(1).start_daemon(build=f"{os.environ['PREVIOUS_RELEASE']}/overlayd")
    fleet.get_host(2).start_daemon()
    fleet.get_host(3).start_daemon()
    fleet.run_overlayctl_line("stage expanded --all --wait")
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind(("tap1", 0))
    receiver = open_socket("h2", socket.AF_PACKET, socket.SOCK_RAW)
    receiver.bind(("tap2", ETHER_TYPE))
    receiver.settimeout(8)
    header = bytes.fromhex(f"{format_mac(2)}02aaaaaaaaaa{ETHER_TYPE:x}".replace(":", ""))

    def send_burst(first_number):
        for number in range(first_number, first_number + BURST_SIZE):
            sender.send(header + struct.pack("!I42x", number))
            time.sleep(0.01)

    run_shell("ip link set control2 nomaster")
    fleet.run_overlayctl_line(
        f"vm add vm3 --network a --host h3 --mac {format_mac(3)} " "--accept-mtu-reduction"
    )
    wait_until(lambda: fleet.get_host(3).get_status()["ports"], "h3 has vm3")
    time.sleep(0.3)
    send_burst(0)
    if not is_control:
        if "--handover" in sys.argv:
            fleet.get_host(1).hand_over()
        else:
            fleet.run_overlayctl_line("stage switched --hosts h1")
    time.sleep(0.7)
    send_burst(BURST_SIZE)
    run_shell("ip link set control2 master control")
    numbers = []
    try:
        while len(numbers) < 2 * BURST_SIZE:
            numbers.append(struct.unpack_from("!I", receiver.recv(2048), len(header))[0])
    except TimeoutError:
        raise SetupError(f"h2 did not rejoin within the hold time; vm2 got {numbers}") from None
    is_bug = numbers != sorted(numbers)
    print(f"{'BUG' if is_bug else 'OK'}: vm2 got {numbers}")
    return int(is_bug)


run_isolated(run_test)
