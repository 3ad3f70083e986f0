#!/usr/bin/env python3
"""A restarted overlayd must not give a VM's port to a device that another tenant's guest created.

vm1 (network a) and vm3 (network b) have their TAP devices in their namespaces. vm1's guest creates
a TAP device of its own, with an alternative name in the form of vm3's mark. Then overlayd
restarts. --control leaves out the alternative name.
"""

import contextlib
import signal
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

FRAME_COUNT = 20
ETHER_TYPE = 0x88B6


def count_frames(receiver):
    frame_count = 0
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(2048, socket.MSG_DONTWAIT):
            frame_count += 1
    return frame_count


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, "a"), format_vm(3, 1, "b"), format_vm(4, 2, "b")])
    fleet.start_hosts()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(3, 1, moves_device=True)
    fleet.attach_guest(4, 2)
    if count_ping_replies(4, 3) == 0:
        raise SetupError("network b does not carry pings")
    run_shell("ip tuntap add own0 mode tap; ip link set own0 up", "vm1")
    if not is_control:
        run_shell("ip link property add dev own0 altname overlay-vni200-mac020000000003-1", "vm1")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.get_host(1).start_daemon()
    time.sleep(2)
    receivers = []
    for namespace, device in (("vm1", "own0"), ("vm3", "tap3")):
        receivers.append(open_socket(namespace, socket.AF_PACKET, socket.SOCK_RAW))
        receivers[-1].bind((device, ETHER_TYPE))
    sender = open_socket("vm4", socket.AF_PACKET, socket.SOCK_RAW)
    frame = bytes.fromhex((format_mac(3) + format_mac(4)).replace(":", "") + f"{ETHER_TYPE:x}")
    for _ in range(FRAME_COUNT):
        sender.sendto(frame.ljust(80, b"x"), ("eth0", 0))
    time.sleep(2)
    leaked_count, delivered_count = map(count_frames, receivers)
    is_bug = leaked_count != 0 or delivered_count != FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: of {FRAME_COUNT} frames of network b, vm1's guest got "
          f"{leaked_count} and vm3 got {delivered_count}; "
          f"status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(is_bug)


run_isolated(run_test)
