#!/usr/bin/env python3
"""A too-big reply with two VLAN tags must not move a bridge's entry for a shared address.

A client and the master are on one bridge, whose VXLAN device has `dev`. After a restart of
overlayd, the client sends one QinQ jumbo frame to the shared address. With --control, that frame
has one tag.
"""

import os
import signal
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import (BROADCAST_MAC, SetupError, count_delivered, parse_mac, run_scenario,
                     wait_for_delivery)

SHARED_MAC = "00:00:5e:00:01:07"
PAYLOAD_SIZE = 3000


def check_delivery(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        host.create_bridge(100, "dev eth0")
    client, master, backup = (TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
                              for index, host in enumerate((hosts[0], *hosts), 1))
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("client", client), format_vm("master", master, shared),
        format_vm("backup", backup, shared),
    )
    fleet.adopt_hosts(*hosts)
    for guest in (client, master):
        guest.host.run_shell(f"ip link set {guest.port} mtu 9000")
        wait_for_delivery(guest, backup)
    master.send_frame(BROADCAST_MAC, 0, source_mac=SHARED_MAC)
    time.sleep(0.5)
    hosts[0].stop_daemon(signal.SIGTERM)
    hosts[0].start_daemon()
    wait_for_delivery(client, backup)
    if count_delivered(client, master, destination_mac=SHARED_MAC) != 20:
        raise SetupError(f"the client does not reach {SHARED_MAC} on the master")
    client.read_frames()
    tags = bytes.fromhex("8100000b" if is_control else "88a8000a8100000b")
    os.write(client.descriptor,
             parse_mac(SHARED_MAC) + parse_mac(client.mac) + tags + b"\x86\xdd"
             + struct.pack("!IHBB", 6 << 28, PAYLOAD_SIZE, 253, 64)
             + b"".join(b"\xfd" + bytes(14) + bytes([index]) for index in (1, 2))
             + bytes(PAYLOAD_SIZE))
    time.sleep(2)
    signal_count = sum(frame[6:12] == parse_mac(SHARED_MAC) for frame in client.read_frames())
    backup.read_frames()
    delivered_count = count_delivered(client, master, destination_mac=SHARED_MAC)
    return delivered_count != 20, (
        f"after {signal_count} too-big replies, the master got {delivered_count} of 20 small "
        f"frames, and the backup {len(backup.read_sequence_numbers())}")


run_scenario(check_delivery, AdoptionFleet)
