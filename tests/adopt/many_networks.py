"""An adopted host with many networks, each of which has one guest."""

import fcntl
import json
import os
import select
import struct
import time

from harness.guest import BROADCAST_MAC, ETHER_TYPE, IFF_TAP_NO_PI, TUNSETIFF, parse_mac

FIRST_VNI = 100


def format_mac(number):
    return "52:54:00:" + number.to_bytes(3, "big").hex(":")


def format_vm(number, vni, host):
    return (f'[[vm]]\nname = "vm{number}"\nnetwork = "vni-{vni}"\nhost = "{host.name}"\n'
            f'mac = "{format_mac(number)}"\nport = "adopted"\n')


class ManyNetworks:
    """The guest of a network has its VNI as its number. `peer` stays on kernel VXLAN."""

    def __init__(self, fleet, network_count):
        self.fleet = fleet
        self.host, self.peer = fleet.create_hosts(2)
        self.vnis = range(FIRST_VNI, FIRST_VNI + network_count)
        self.host.run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
        self.descriptors = {}
        # Linux announces each port again when its forward delay ends, even without STP.
        self.run_ip_batch(command for vni in self.vnis for command in (
            f"link add br{vni} up type bridge mcast_snooping 0 forward_delay 0",
            f"link add vxlan{vni} mtu 1500 master br{vni} up type vxlan id {vni} dstport 4789 "
            f"local {self.host.address} nolearning"))
        self.run_ip_batch([self.create_port(vni, vni) for vni in self.vnis])
        entries = [f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\nmanaged = false\n'
                   for host in fleet.hosts]
        entries += [f'[[network]]\nname = "vni-{vni}"\nvni = {vni}\n'
                    + format_vm(vni, vni, self.host) + format_vm(100_000 + vni, vni, self.peer)
                    for vni in self.vnis]
        fleet.inventory_path.write_text("\n".join(entries))
        fleet.run_overlayctl("apply", fleet.inventory_path)
        self.host.run_adopt("sync", timeout_s=600)

    def run_ip_batch(self, commands):
        self.host.run_command("ip", "-batch", "-", input_text="\n".join(commands) + "\n",
                              timeout_s=1800)

    def create_port(self, number, vni):
        """Returns the `ip` command that gives the new TAP device to its bridge."""
        with self.host.enter_namespace():
            self.descriptors[number] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH22x", f"vnet{number}".encode(), IFF_TAP_NO_PI)
        fcntl.ioctl(self.descriptors[number], TUNSETIFF, request)
        return f"link set vnet{number} address fe{format_mac(number)[2:]} master br{vni} up"

    def add_vm(self, number, vni, host):
        self.fleet.run_overlayctl("vm", "add", f"vm{number}", "--network", f"vni-{vni}", "--host",
                                  host.name, "--mac", format_mac(number), "--port", "adopted",
                                  "--wait")

    def wait_for_frame(self, sender, receiver, timeout_s=10):
        """Broadcasts from the guest `sender` until `receiver` gets a frame."""
        frame = (parse_mac(BROADCAST_MAC) + parse_mac(format_mac(sender))
                 + struct.pack("!H", ETHER_TYPE) + os.urandom(50))
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            os.write(self.descriptors[sender], frame)
            while select.select([self.descriptors[receiver]], [], [], 0.001)[0]:
                if os.read(self.descriptors[receiver], 2048) == frame:
                    return
        raise AssertionError(f"no frame of vm{sender} has reached vm{receiver} in {timeout_s} s")

    def delete_devices(self):
        """The deletion of the namespace would hold the RTNL lock for all of them at once."""
        if self.host.daemon is not None:
            self.host.stop_daemon()
        self.run_ip_batch(f"link delete {kind}{vni}" for vni in self.vnis
                          for kind in ("br", "vxlan"))
        for descriptor in self.descriptors.values():
            os.close(descriptor)
        links = json.loads(self.host.run_shell("ip -j link show type tun"))
        self.run_ip_batch(f"link delete {link['ifname']}" for link in links if link)
