#!/usr/bin/env python3
"""A restart of overlayd within 1 s must lose only frames that the process had read or held.

A guest sends 24,000 small datagrams in 0.6 s while its host's overlayd is down after SIGKILL. The
second is fragmented, so all later ones wait behind it in the relay. With --control, none is.
"""

import socket
import time

from fast_path_setup import (add_neighbors, disable_uplink_offloads, open_udp_socket, read_numbers,
                             serialize_links, wait_for_fast_path)
from harness import SO_RCVBUFFORCE, Fleet, LinuxGuest, SetupError, run_scenario

DATAGRAM_COUNT, DURATION_S = 24000, 0.6
# The device keeper holds the relay for 6 s, so a restart that a busy machine delays is equivalent.
MAX_RESTART_S = 5


def check_restart(fleet, is_control):
    hosts = fleet.create_hosts(2)
    sender, receiver = (LinuxGuest(host) for host in hosts)
    disable_uplink_offloads(*hosts)
    add_neighbors(sender, receiver)
    serialize_links(sender, receiver)
    fleet.apply_inventory()
    fleet.adopt_hosts()
    wait_for_fast_path(sender, receiver)
    server, client = (open_udp_socket(guest, guest.ipv4) for guest in (receiver, sender))
    server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
    client.connect(server.getsockname())
    for _ in range(100):
        client.send(bytes(4))
        time.sleep(0.005)
    read_numbers(server, 0.05)

    sender.host.kill_daemon()
    start_time = time.monotonic()
    for number in range(DATAGRAM_COUNT):
        client.send(number.to_bytes(4, "big").ljust(2000 if number == 1 and not is_control else 4))
        if number % 40 == 39:
            time.sleep(max(start_time + DURATION_S * number / DATAGRAM_COUNT - time.monotonic(), 0))
    sender.host.start_daemon()
    restart_s = time.monotonic() - start_time
    if restart_s > MAX_RESTART_S:
        raise SetupError(f"the restart took {restart_s:.1f} s")
    lost_count = DATAGRAM_COUNT - len(set(read_numbers(server, 3)))
    return lost_count > 0, (f"a restart of {restart_s:.2f} s lost {lost_count} of {DATAGRAM_COUNT} "
                            f"datagrams; drop counters: {sender.host.get_drops()}")


run_scenario(check_restart, Fleet, timeout_s=110)
