#!/usr/bin/env python3
"""PT1: a vhost-user port must accept the guest to which its NIC was moved while overlayd was down.

The first guest disconnects and keeps running. Its VM is removed, and a VM with another name gets
that MAC address. With --control, overlayd runs during both changes.
"""

import signal
import struct
import subprocess
import sys

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, format_mac, run_isolated

GET_FEATURES = struct.pack("III", 1, 1, 0)
GUEST_PROGRAM = f"""
import socket, sys
with socket.socket(socket.AF_UNIX) as connection:
    connection.connect(sys.argv[1])
    try:
        connection.send({GET_FEATURES})
        print(len(connection.recv(20)) == 20, flush=True)
    except OSError:
        print(False, flush=True)
sys.stdin.read()
"""


def start_guest(socket_path):
    """Returns the process, which runs until its standard input ends, and whether it was served."""
    process = subprocess.Popen([sys.executable, "-c", GUEST_PROGRAM, socket_path],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return process, process.stdout.readline() == "True\n"


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user")])
    fleet.start_hosts()
    first_guest, is_served = start_guest(fleet.get_socket_path(1, 1))
    if not is_served:
        raise SetupError("the first guest was refused")
    if not is_control:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
    wait_option = "--wait" if is_control else ""
    fleet.run_overlayctl_line(f"vm remove vm1 {wait_option}")
    fleet.run_overlayctl_line(
        f"vm add vm2 --network a --host h1 --mac {format_mac(1)} {wait_option}"
    )
    if not is_control:
        fleet.get_host(1).start_daemon()
    fleet.run_overlayctl_line("wait")
    _, is_served = start_guest(fleet.get_socket_path(2, 1))
    first_guest.communicate()
    print("OK: the new guest is served" if is_served else "BUG: the new guest is refused")
    return int(not is_served)


run_isolated(run_test)
