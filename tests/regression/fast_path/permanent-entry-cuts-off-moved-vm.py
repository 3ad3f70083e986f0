#!/usr/bin/env python3
"""A VM that moves between adopted hosts must stay reachable from a third one.

The VXLAN devices learn addresses, which is Linux's default, and have a permanent forwarding entry
for each remote VM. `take-over` accepts that. With --control, they have no permanent entries.
With --slow-path, the hosts have `fast_path = false`.
"""

import itertools
import socket
import sys
import time

from fast_path_setup import set_stage, wait_for_fast_path
from harness import Fleet, LinuxGuest, SetupError, run_scenario

CONNECTION_COUNT = 5


def count_connections(client, listener):
    count = 0
    for _ in range(CONNECTION_COUNT):
        try:
            with client.enter_namespace():
                socket.create_connection(listener.getsockname(), 2).close()
            count += 1
        except OSError as error:
            print(f"connect failed: {error!r}")
    return count


def check_move(fleet, is_control):
    hosts = fleet.create_hosts(3)
    guests = client, server, _ = [LinuxGuest(host) for host in hosts]
    if not is_control:
        for guest, other in itertools.permutations(guests, 2):
            guest.host.run_shell(f"bridge fdb replace {other.mac} dev vxlan100 self permanent "
                                 f"dst {other.host.address}")
    with server.enter_namespace():
        listener = socket.create_server((server.ipv4, 80), backlog=100)
    for host in hosts if "--slow-path" in sys.argv else []:
        host.write_config("fast_path = false")
    fleet.apply_inventory()
    fleet.adopt_hosts()
    for stage in ("expanded", "switched"):
        set_stage(fleet, stage)
    wait_for_fast_path(*guests)
    if count_connections(client, listener) != CONNECTION_COUNT:
        raise SetupError("connections fail before the move")
    server.migrate_guest(hosts[2], on_prepared=lambda: fleet.run_overlayctl(
        "vm", "move", server.name, hosts[2].name, "--wait"))
    fleet.run_overlayctl("--timeout", 30, "wait", "--moves")
    time.sleep(3)
    count = count_connections(client, listener)
    return count < CONNECTION_COUNT, (
        f"{count} of {CONNECTION_COUNT} TCP connections to the moved VM succeeded; ping works: "
        f"{client.can_ping(server.ipv4)}; drop counters of the client's host: "
        f"{client.host.get_drops()}")


run_scenario(check_move, Fleet, timeout_s=110)
