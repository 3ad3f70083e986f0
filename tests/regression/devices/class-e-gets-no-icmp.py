#!/usr/bin/env python3
"""Guests with addresses in 240.0.0.0/4 must get ICMP for an oversize packet with DF.

Linux uses that range as ordinary unicast. vm1 has 15 tags and a TCP connection to vm2 from before
the cutover, after which its 1,500-byte packets no longer fit. --control uses 10.1.0.0/24.
"""

import socket
import threading

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, run_shell

TRANSFER_SIZE = 100_000
TIMEOUT_S = 10


def transfer_bytes(client, server):
    threading.Thread(target=client.sendall, args=(bytes(TRANSFER_SIZE),), daemon=True).start()
    received_size = 0
    server.settimeout(TIMEOUT_S)
    try:
        while received_size < TRANSFER_SIZE:
            received_size += len(server.recv(TRANSFER_SIZE))
    except TimeoutError:
        pass
    return received_size


def run_test(is_control):
    prefix = "10.1.0" if is_control else "240.1.0"
    fleet = DeviceFleet(
        2, [format_vm(1, 1, extra_lines=f"tags = {list(range(1, 16))}"), format_vm(2, 2)]
    )
    fleet.start_hosts()
    for number in (1, 2):
        fleet.attach_guest(number, number)
        run_shell(f"ip address add {prefix}.{number}/24 dev eth0", f"vm{number}")
    listener = open_socket("vm2", socket.AF_INET, socket.SOCK_STREAM)
    listener.bind(("", 9000))
    listener.listen()
    client = open_socket("vm1", socket.AF_INET, socket.SOCK_STREAM)
    client.connect((f"{prefix}.2", 9000))
    server = listener.accept()[0]
    size_before = transfer_bytes(client, server)
    fleet.run_overlayctl_line("stage switched --all --wait --accept-mtu-reduction")
    # The first frames after the switch can still leave under the lease for VXLAN.
    run_shell(f"ping -c 5 -i 0.2 {prefix}.2", "vm1")
    size_after = transfer_bytes(client, server)
    is_bug = size_after != TRANSFER_SIZE
    print(f"{'BUG' if is_bug else 'OK'}: of {TRANSFER_SIZE} bytes, {size_before} arrived before "
          f"the cutover and {size_after} after it")
    return int(is_bug) if size_before == TRANSFER_SIZE else 2


run_isolated(run_test)
