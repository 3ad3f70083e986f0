"""Every path leaves a packet as kernel VXLAN does, at the uplink and at the receiver's port."""

import json
import os
import select
import subprocess
from collections import defaultdict

from guest_packets import PACKETS
from harness import BIN_DIRECTORY, IFF_TAP_NO_PI, Layout, TapGuest, parse_mac, wait_until
from path_checks import adopt_host, set_stage, start_capture, wait_for_port_path

IFF_VNET_HDR = 0x4000
PORT_FIELDS = ("protocol", "vlan_tag", "priority", "mark", "is_encapsulated")
UPLINK_FIELDS = ("protocol", "vlan_tag", "priority", "mark")
# An operator's classes for the uplink's qdisc. The chain also ends the bypass.
CLASS_RULES = """add table bridge t
add chain bridge t c { type filter hook prerouting priority 0; }
add rule bridge t c iifname PORT meta priority set 1:7 meta mark set 7
add rule bridge t c iifname PORT udp dport 53 meta priority set 1:8 meta mark set 0
add rule bridge t c iifname PORT vlan id 5 meta priority set 1:9"""


class Observer:
    def __init__(self, host, device):
        self.process = host.start_process(
            f"observer-{device}", BIN_DIRECTORY.parent / "tests/bin/packet_observer", device,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.read_packets()

    def read_packets(self):
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()
        return [{**packet, "headers": bytes.fromhex(packet["headers"])}
                for packet in json.loads(self.process.stdout.readline())]


class Pair:
    """Two guests on different hosts, and the results of kernel VXLAN."""

    def __init__(self, fleet):
        # Linux derives a priority other than 0 from a socket's TOS of 0x28.
        hosts = fleet.create_hosts(2, Layout(vxlan_options=Layout.vxlan_options + " tos 0x28"))
        self.sender = TapGuest(hosts[0], tap_flags=IFF_TAP_NO_PI | IFF_VNET_HDR)
        self.receiver = TapGuest(hosts[1])
        # Kernel VXLAN loses a tagged IPv4 aggregate that crosses a veth pair whole.
        hosts[0].run_shell(
            "ethtool -K eth0 tx-udp_tnl-segmentation off tx-udp_tnl-csum-segmentation off")
        # As a NIC's RSS does, this gives each received packet the hash of its outer headers.
        hosts[1].set_receive_cpu("eth0", min(os.sched_getaffinity(0)))
        self.uplink, self.port = Observer(hosts[0], "eth0"), Observer(hosts[1], self.receiver.port)
        fleet.apply_inventory()
        self.receiver.announce_address()
        self.expected = {}
        for has_classes in (True, False):
            self.set_classes(has_classes)
            self.expected[has_classes] = {packet: self.send_packet(packet)[0] for packet in PACKETS}
        self.hashes = defaultdict(set)

    def set_classes(self, has_classes):
        self.has_classes = has_classes
        self.sender.host.run_command("nft", CLASS_RULES.replace("PORT", self.sender.port)
                                     if has_classes else "delete table bridge t")

    def send_packet(self, packet):
        """Returns what every path must share, and the packets at the uplink and at the port."""
        addresses = parse_mac(self.receiver.mac) + parse_mac(self.sender.mac)
        os.write(self.sender.descriptor, packet.build_packet(self.sender, self.receiver))
        frames = []
        while len(frames) < packet.segment_count:
            assert select.select([self.receiver.descriptor], [], [], 30)[0], f"{packet} is lost"
            frames += [frame for frame in self.receiver.read_frames() if frame[:12] == addresses]
        outer = [sent for sent in self.uplink.read_packets() if sent["headers"][50:62] == addresses]
        inner = [sent for sent in self.port.read_packets() if sent["headers"][:12] == addresses]
        return {"frames": frames,
                "uplink": {tuple(sent[name] for name in UPLINK_FIELDS) + (sent["headers"][15],)
                           for sent in outer},
                "port": {tuple(sent[name] for name in PORT_FIELDS) for sent in inner}}, outer, inner

    def count_kernel_frames(self):
        names = {self.sender.host: "kernel_sent", self.receiver.host: "kernel_delivered"}
        return [host.get_status()["counters"].get(name, 0) if host.daemon else 0
                for host, name in names.items()]

    def check_table(self):
        identifications = []
        for packet in PACKETS:
            result, outer, inner = self.send_packet(packet)
            assert result == self.expected[self.has_classes][packet], packet
            for sent in outer:
                headers = sent["headers"]
                self.hashes["source port", headers[34:36]].add(sent["hash"])
                if headers[20] & 0x40 == 0:
                    identifications.append(int.from_bytes(headers[18:20], "big"))
            if self.receiver.host.daemon:
                self.hashes["flow", packet.flow].update(sent["hash"] for sent in inner)
        assert {key: hashes for key, hashes in self.hashes.items() if len(hashes) > 1} == {}
        # All packets without DF share a counter, which may wrap once.
        steps = [later - earlier for earlier, later in zip(identifications, identifications[1:])]
        assert sum(not 1 <= step <= 3 for step in steps) <= 1, identifications

    def check_fast_path(self, guests):
        """Repeats the table until most of it has taken the fast path on the hosts of `guests`."""
        def has_taken_fast_path():
            start_counts = self.count_kernel_frames()
            self.check_table()
            return all(count - start_count >= len(PACKETS) / 2 for count, start_count, _ in
                       zip(self.count_kernel_frames(), start_counts, guests))

        wait_until(has_taken_fast_path, "the packets take the fast path", 60)

    def check_paths(self, guests):
        for has_classes, path in ((False, "bypass"), (True, "bridged")):
            if has_classes:
                self.set_classes(True)
            wait_for_port_path(self.sender, path)
            self.check_fast_path(guests)
            captures = [start_capture(guest, guest.host.fleet.directory / f"{guest.name}.pcap")
                        for guest in guests]
            self.check_table()
            for capture in captures:
                capture.terminate()
                capture.wait()
        self.set_classes(False)


def test_every_path_leaves_packets_as_kernel_vxlan_does(fleet):
    pair = Pair(fleet)
    adopt_host(pair.sender.host)
    pair.check_paths([pair.sender])
    adopt_host(pair.receiver.host)
    pair.check_paths([pair.sender, pair.receiver])
    # This ends the receiver's bypass.
    pair.receiver.host.run_shell(f"bridge link set dev {pair.receiver.port} flood off")
    wait_for_port_path(pair.receiver, "bridged")
    pair.check_fast_path([pair.sender, pair.receiver])
    pair.receiver.host.run_shell(f"bridge link set dev {pair.receiver.port} flood on")
    set_stage(fleet, "switched")
    pair.check_paths([pair.sender, pair.receiver])
