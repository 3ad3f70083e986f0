"""Helpers for the scripts whose receiver is a managed host that is not adopted."""

import os
import socket
import struct
import time

from fast_path_setup import open_udp_socket, read_numbers
from harness import Namespace, TcpStream, wait_until

UDP_SEGMENT = 103
SEGMENT_SIZE = 1000
SEGMENT_COUNT = 10
AGGREGATE_COUNT = 10


def create_tap_guest(fleet, host):
    """Starts `host`, which must be the first, as a managed host. Returns its guest."""
    guest = Namespace(fleet, "receiver")
    guest.ipv4, guest.mac = "10.100.0.99", "52:54:00:00:00:63"
    fleet.apply_inventory()
    fleet.apply_text(
        fleet.inventory_path.read_text().replace("managed = false", "", 1)
        + f'[[vm]]\nname = "receiver"\nnetwork = "vni-100"\nhost = "{host.name}"\n'
        f'mac = "{guest.mac}"\nport = "tap"\ninterface = "tap0"\n')
    host.common_uplink_keys = ""
    host.write_config()
    host.start_daemon()
    wait_until(lambda: "tap0" in host.run_shell("ip link"), "overlayd has created tap0")
    host.run_shell(f"ip link set tap0 netns {guest.name}")
    guest.run_shell(f"ip link set tap0 name eth0 address {guest.mac} up; "
                    f"ip address add {guest.ipv4}/24 dev eth0")
    return guest


def check_aggregates(sender, receiver, receiver_host):
    """Sends UDP with UDP_SEGMENT, and then TCP. Returns (has_bug, finding)."""
    sender.wait_for_ping(receiver.ipv4)
    server, client = (open_udp_socket(guest, guest.ipv4) for guest in (receiver, sender))
    for _ in range(AGGREGATE_COUNT):
        client.sendmsg([os.urandom(SEGMENT_SIZE * SEGMENT_COUNT)],
                       [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", SEGMENT_SIZE))],
                       0, server.getsockname())
        time.sleep(0.05)
    received_count, sent_count = len(read_numbers(server)), AGGREGATE_COUNT * SEGMENT_COUNT
    stream = TcpStream(sender, receiver)
    time.sleep(1)
    retransmission_count = sender.run_shell("nstat -asz TcpRetransSegs").split()[-2]
    return received_count < sent_count, (
        f"{received_count} of {sent_count} datagrams arrived; TCP carried {stream.received_count} "
        f"bytes in 1 s with {retransmission_count} retransmissions; {receiver_host.get_drops()}")
