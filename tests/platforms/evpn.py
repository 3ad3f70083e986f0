"""EVPN with FRR, as CloudStack's modifyvxlan-evpn.sh and FRR's evpn.rst build it: two uplinks with
unnumbered eBGP, and the tunnel's address on lo."""

import json
import shutil

from cloud import VNI, Cloud
from harness import Layout, Underlay, wait_until
from harness.underlay import CONTROLLER_ADDRESS

UPLINKS = ("eth0", "eth1")
ROUTER_SETTINGS = (
    "net.ipv4.fib_multipath_hash_policy=1 net.ipv4.conf.all.rp_filter=0 "
    "net.ipv6.conf.default.accept_dad=0"
)


class BgpUnderlay(Underlay):
    """It has no routes until FRR runs."""

    family = "ip"

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.links = []
        self.run_shell(
            f"sysctl -qw net.ipv4.ip_forward=1 {ROUTER_SETTINGS};"
            f"ip address add {CONTROLLER_ADDRESS}/32 dev lo"
        )

    def connect_host(self, host):
        host.run_shell(
            f"sysctl -qw {ROUTER_SETTINGS};"
            f"ip address add {host.address}/32 dev lo"
        )
        self.links += [self.create_link(host, uplink) for uplink in UPLINKS]


def get_frr_directory(namespace):
    return namespace.fleet.directory / f"frr-{namespace.name}"


def start_frr(namespace, address, interfaces, is_leaf, get_command):
    directory = get_frr_directory(namespace)
    directory.mkdir()
    shutil.chown(directory, "frr", "frr")
    (directory / "zebra.conf").touch()
    lines = [
        "frr defaults datacenter",
        f"router bgp {65000 + int(address.split('.')[3])}",
        f" bgp router-id {address}",
        " neighbor fabric peer-group",
        " neighbor fabric remote-as external",
        " neighbor fabric timers connect 1",
        # A loaded machine must not end a session.
        " neighbor fabric timers 20 60",
        *(f" neighbor {name} interface peer-group fabric" for name in interfaces),
        " address-family ipv4 unicast",
        f"  network {address}/32",
        " address-family l2vpn evpn",
        "  neighbor fabric activate",
        # The test's VM moves more often than duplicate address detection allows.
        *(["  advertise-all-vni", "  no dup-addr-detection"] if is_leaf else []),
    ]
    (directory / "bgpd.conf").write_text("\n".join(lines) + "\n")
    for daemon in ("zebra", "bgpd"):
        namespace.start_process(
            daemon, *get_command(f"usr/lib/frr/{daemon}"), "-f", directory / f"{daemon}.conf",
            "-i", directory / f"{daemon}.pid", "-z", directory / "zserv.api",
            "--vty_socket", directory, "-P", 0, "--log", "stdout",
        )
        wait_until((directory / f"{daemon}.vty").exists, f"{daemon} runs in {namespace.name}")


class Evpn(Cloud):
    layout = Layout(
        bridge_name="brvx-{vni}",
        bridge_options="stp_state 0",
        vxlan_options="dstport 4789 local {address} nolearning",
        port_options="neigh_suppress on learning off",
        has_static_peers=False,
    )
    underlay = BgpUnderlay

    def get_frr_command(self, path):
        return [f"/{path}"]

    def start_services(self):
        underlay = self.fleet.underlay
        start_frr(underlay, CONTROLLER_ADDRESS, underlay.links, False, self.get_frr_command)
        for host in self.hosts:
            start_frr(host, host.address, UPLINKS, True, self.get_frr_command)
        for host in self.hosts:
            wait_until(
                lambda: host.run_shell("ip route").count("nexthop")
                == len(UPLINKS) * len(self.hosts),
                f"{host.name} has a route to every other router over both uplinks",
            )

    def check_services(self, guest):
        """FRR must keep announcing the guest, so that a host that is handed back finds it."""

        def get_remote_address(host):
            output = host.run_command(
                *self.get_frr_command("usr/bin/vtysh"), "--vty_socket", get_frr_directory(host),
                "-c", f"show evpn mac vni {VNI} json",
            ).stdout
            macs = json.loads(output[output.find("{"):] or "{}").get("macs", {})
            return macs.get(guest.mac, {}).get("remoteVtep")

        assert "sticky" not in guest.host.run_shell(f"bridge fdb show dev {guest.port}")
        for host in self.hosts:
            if host is not guest.host:
                wait_until(
                    lambda: get_remote_address(host) == guest.host.address,
                    f"FRR on {host.name} has {guest.name} on {guest.host.name}",
                )
