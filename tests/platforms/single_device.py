"""The single VXLAN device of FRR's evpn.rst. It needs Debian's kernel, and FRR 8.5 or later."""

import os
from pathlib import Path

from evpn import Evpn
from harness import Layout

VLAN_OFFSET = 90
LAYOUT = Layout(
    bridge_name="br0",
    vxlan_name="vxlan0",
    port_commands=f"bridge vlan add dev {{port}} vid $(({{vni}} - {VLAN_OFFSET})) pvid untagged",
)


def create_devices(host, has_bridge_netfilter=False):
    host.run_shell(f"""
        for name in iptables ip6tables; do
            sysctl -qw net.bridge.bridge-nf-call-$name={int(has_bridge_netfilter)}
        done
        ip link add br0 type bridge vlan_filtering 1 vlan_default_pvid 0
        ip link add vxlan0 mtu 1500 type vxlan dstport 4789 local {host.address} nolearning \\
            external vnifilter
        ip link set br0 addrgenmode none
        ip link set vxlan0 addrgenmode none master br0
        ip link set br0 up
        ip link set vxlan0 up
        bridge link set dev vxlan0 vlan_tunnel on neigh_suppress on learning off""")


def add_network(host, vni):
    vlan = vni - VLAN_OFFSET
    host.vnis.add(vni)
    host.run_shell(f"""
        bridge vlan add dev br0 vid {vlan} self
        bridge vlan add dev vxlan0 vid {vlan}
        bridge vni add dev vxlan0 vni {vni}
        bridge vlan add dev vxlan0 vid {vlan} tunnel_info id {vni}
        ip link add vlan{vlan} link br0 type vlan id {vlan}
        ip link set vlan{vlan} addrgenmode none up""")


class SingleDeviceEvpn(Evpn):
    """FRR_ROOT has the files of Debian 13's package and of its dependencies."""

    layout = LAYOUT
    vnis = (100, 101)

    def get_frr_command(self, path):
        root = Path(os.environ["FRR_ROOT"])
        libraries = root / "usr/lib/x86_64-linux-gnu"
        return [libraries / "ld-linux-x86-64.so.2", "--library-path",
                f"{libraries}:{libraries}/frr", root / path]

    def start_services(self):
        for host in self.hosts:
            create_devices(host)
            for vni in self.vnis:
                add_network(host, vni)
        super().start_services()
