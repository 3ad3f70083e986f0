#!/usr/bin/env python3
"""The frames of a Neutron trunk's subport travel in the parent port's network.

The linuxbridge trunk driver puts a VLAN device on the guest's TAP device, and makes it a port of
the subport's bridge. Both VMs have their parent port in network 100, and a subport with the
parent's MAC address in network 200. VLAN IDs are local to a trunk: the sender's VLAN 7 is network
200, while the receiver has that network on VLAN 8, and network 300 on VLAN 7. `take-over` accepts
both hosts. With --control, they stay on kernel VXLAN. With --firewall, a rule of the bridges'
firewall ends the bypass.

It needs 8021q, so it runs on Debian's Linux 6.12 in QEMU if this kernel lacks that module.
"""

import contextlib
import io
import os
import struct
import sys
import time

from cloud_setup import CloudFleet, join_host, list_vms, require, write_domain
from harness import TapGuest, parse_mac, poll_until, run_command, run_scenario
from harness.debian_kernel import is_on_debian_kernel, run_on_debian_kernel

FRAME_COUNT = 20


def add_subport(guest, vlan, vni):
    guest.host.create_network(vni)
    name = f"tapsub{vni}"
    guest.host.run_shell(f"ip link add {name} link {guest.port} type vlan id {vlan}; "
                         f"sysctl -qw net.ipv6.conf.{name}.disable_ipv6=1; "
                         f"ip link set {name} master br{vni} up")


def send_datagram(sender, destination_mac, vlan, payload):
    header = struct.pack("!BBHHHBB2x4B4B", 0x45, 0, 28 + len(payload), 0, 0x4000, 64, 17,
                         10, 0, 0, 1, 10, 0, 0, 2)
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    tag = struct.pack("!HH", 0x8100, vlan) if vlan else b""
    os.write(sender.descriptor,
             parse_mac(destination_mac) + parse_mac(sender.mac) + tag + b"\x08\x00" + header[:10]
             + struct.pack("!H", checksum) + header[12:]
             + struct.pack("!HHHH", 1000, 2000, 8 + len(payload), 0) + payload)


def list_arrival_vlans(sender, receiver):
    """Sends on the parent port and on VLAN 7, and returns the VLAN of each copy of the latter."""
    marker = os.urandom(20)
    for _ in range(FRAME_COUNT):
        send_datagram(sender, receiver.mac, 0, bytes(20))
        send_datagram(sender, receiver.mac, 7, marker)
        time.sleep(0.1)
    time.sleep(1)
    return [int.from_bytes(frame[14:16], "big") if frame[12:14] == b"\x81\x00" else 0
            for frame in receiver.read_frames() if frame.endswith(marker)]


def run_test(fleet, is_control):
    sender, receiver = map(TapGuest, fleet.create_hosts(2))
    subports = ((sender, 7, 200), (receiver, 8, 200), (receiver, 7, 300))
    for guest in (sender, receiver):
        write_domain(guest.host, guest)
    for guest, vlan, vni in subports:
        add_subport(guest, vlan, vni)
    for guest, vlan, _ in subports:
        send_datagram(guest, "ff:ff:ff:ff:ff:ff", vlan, bytes(20))
    for host in fleet.hosts:
        if "--firewall" in sys.argv:
            host.run_command("nft", "table bridge cloud { chain forward { type filter hook forward "
                                    "priority -200; ether type 0x9000 drop; }; }")
        join_host(host)
    require(list_arrival_vlans(sender, receiver) == [8] * FRAME_COUNT, "kernel VXLAN delivers")
    poll_until(lambda: len(list_vms(fleet)) == 2 + len(subports), 20)
    for host in [] if is_control else fleet.hosts:
        if (result := host.take_over(check=False)).returncode == 3:
            return False, f"the take-over is refused: {result.output.strip()}"
        require(result.returncode == 0, f"the take-over succeeds: {result.output}")
    vlans = list_arrival_vlans(sender, receiver)
    return vlans != [8] * FRAME_COUNT, (
        f"of {FRAME_COUNT} frames of network 200, {vlans.count(8)} arrived in that network, and "
        f"{vlans.count(7)} on the receiver's VLAN of network 300")


def has_vlan_devices():
    script = "ip link add a type veth peer b; ip link add c link a type vlan id 1"
    return run_command("unshare", "--net", "sh", "-ec", script, check=False).returncode == 0


class SlowFleet(CloudFleet):
    script_timeout_s = 300


if is_on_debian_kernel() or has_vlan_devices():
    run_scenario(run_test, SlowFleet)
try:
    with contextlib.redirect_stdout(io.StringIO()) as console:
        status = run_on_debian_kernel(["PYTHONPATH=tests", sys.executable, "-B", *sys.argv],
                                      ["8021q"], "6.12")
    # The guest's kernel prints two more lines after the finding.
    print(console.getvalue().rpartition("exit status")[0].strip())
    sys.exit(status)
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
