"""The network between the hosts. Its namespace also has etcd and the controller."""

from harness.namespace import Namespace

CONTROLLER_ADDRESS = "192.0.2.250"


class Underlay(Namespace):
    def __init__(self, fleet, mtu):
        super().__init__(fleet, "underlay")
        self.mtu = mtu

    def connect_host(self, host):
        """Gives `host` its uplinks, its address and its routes."""
        raise NotImplementedError

    def create_link(self, host, uplink="eth0"):
        """Returns the name of the underlay's end of the veth pair."""
        name = f"{host.name}-{uplink}"
        self.run_shell(
            f"ip link add {name} mtu {self.mtu} up type veth "
            f"peer {uplink} mtu {self.mtu} netns {host.name}"
        )
        host.run_shell(f"ip link set {uplink} up")
        return name

    def add_fault(self, match):
        """Drops the forwarded packets for which the nftables expression `match` is true."""
        self.run_command(
            "nft",
            f"add table {self.family} faults; "
            f"add chain {self.family} faults forward {{ type filter hook forward priority 0; }}; "
            f"add rule {self.family} faults forward {match} drop",
        )

    def remove_faults(self):
        self.run_command("nft", f"delete table {self.family} faults")


class RoutedUnderlay(Underlay):
    """One router, with a veth pair to each host."""

    family = "ip"

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.run_shell(
            f"sysctl -qw net.ipv4.ip_forward=1; ip address add {CONTROLLER_ADDRESS}/32 dev lo"
        )

    def connect_host(self, host):
        self.run_shell(f"ip route add {host.address} dev {self.create_link(host)}")
        host.run_shell(
            f"ip address add {host.address}/32 dev eth0; "
            f"ip route add default via {CONTROLLER_ADDRESS} dev eth0 onlink"
        )


class SwitchedUnderlay(Underlay):
    """One Ethernet segment, which also carries multicast."""

    family = "bridge"

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.run_shell(
            f"ip link add switch address 02:00:00:00:02:fa mtu {mtu} up "
            f"type bridge mcast_snooping 0; ip address add {CONTROLLER_ADDRESS}/24 dev switch"
        )

    def connect_host(self, host):
        self.run_shell(f"ip link set {self.create_link(host)} master switch")
        host.run_shell(f"ip address add {host.address}/24 dev eth0")
