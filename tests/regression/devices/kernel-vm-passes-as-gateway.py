#!/usr/bin/env python3
"""A denied VM that is added beside a kernel host's gateway must not pass as that gateway.

The receiver h2 and its witness h3 are cut off from the controller before the VM is added. With
--reused only h2 is, and the VM has an address from which the gateway has just sent. With --control
only h2 is, and the address is new. --all-lag cuts off both with --reused too.
"""

import socket
import sys
import time

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

ETHER_TYPE = 0x88B5
FRAME_COUNT = 20
GATEWAY_SOURCE_MAC = "02:aa:00:00:00:01"
VM_MAC = "02:aa:00:00:00:02"
KERNEL_HOST = f"""[[host]]
name = "k1"
address = "192.0.2.9"
managed = false
[[vm]]
name = "gateway"
network = "a"
host = "k1"
mac = "{format_mac(1)}"
is_gateway = true
"""


def run_test(is_control):
    is_reused = "--reused" in sys.argv and not is_control
    fleet = DeviceFleet(
        3, [KERNEL_HOST, format_vm(2, 2)],
        network_lines='rules = [{ action = "deny", source_tag = 7 }]',
    )
    # The namespace of h1, which never starts, has the kernel host.
    run_shell(
        "ip address add 192.0.2.9/24 dev eth0; ip link add vxlan100 up type vxlan id 100 "
        "local 192.0.2.9 remote 192.0.2.2 dstport 4789",
        "h1",
    )
    fleet.run_overlayctl_line("host remove h1")
    fleet.get_host(2).start_daemon()
    fleet.get_host(3).start_daemon()
    fleet.run_overlayctl_line("wait")
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind(("vxlan100", 0))
    receiver = open_socket("h2", socket.AF_PACKET, socket.SOCK_RAW)
    receiver.bind(("tap2", ETHER_TYPE))
    receiver.settimeout(2)

    def count_delivered_frames(source_mac):
        header = bytes.fromhex(f"{format_mac(2)}{source_mac}{ETHER_TYPE:x}".replace(":", ""))
        for _ in range(FRAME_COUNT):
            sender.send(header + bytes(46))
        for count in range(FRAME_COUNT):
            try:
                receiver.recv(2048)
            except TimeoutError:
                return count
        return FRAME_COUNT

    if not count_delivered_frames(VM_MAC if is_reused else GATEWAY_SOURCE_MAC):
        raise SetupError("no frame of the gateway reaches vm2")
    has_current_witness = is_control or (is_reused and "--all-lag" not in sys.argv)
    for number in (2,) if has_current_witness else (2, 3):
        run_shell(f"ip link set control{number} nomaster")
    fleet.run_overlayctl_line(
        f"vm add denied --network a --host k1 --mac {VM_MAC} --tags 7 " "--accept-mtu-reduction"
    )
    time.sleep(1)
    leak_count = count_delivered_frames(VM_MAC)
    print(f"{'BUG' if leak_count else 'OK'}: vm2 got {leak_count} frames of the denied VM")
    return int(leak_count != 0)


run_isolated(run_test)
