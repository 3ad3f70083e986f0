#!/usr/bin/env python3
"""A keeper whose socket is replaced must pass its devices on to the keeper of the new socket.

That happens when overlay-devices.socket starts after overlayd has started a keeper itself. The
script then binds the socket and starts its keeper, as systemd does. With --control, it does not.
"""

import select
import signal
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, run_isolated, wait_until


def run_test(is_control):
    def start_restricted_host():
        fleet.get_host("h1").start_command([
            "nsenter", "--net=/run/netns/h1", "setpriv", "--bounding-set=-all,+net_admin,+net_raw",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    socket_path = fleet.directory / "h1/run/devices.sock"
    wait_until(socket_path.exists, "the keeper listens")
    wait_until(lambda: count_ping_replies(2, 1) == 5, "vm2 reaches vm1")
    if not is_control:
        socket_path.unlink()
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        listener.bind(str(socket_path))
        listener.listen()
        select.select([listener], [], [], 10)
        fleet.start_process(
            "keeper", "nsenter", "--net=/run/netns/h1", BIN_DIRECTORY / "overlayd", "keep-devices",
            stdin=listener,
        )
        listener.close()
    time.sleep(0.5)
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    start_restricted_host()
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 10 pings answered after the start")
    return int(reply_count == 0)


run_isolated(run_test)
