"""The network between the hosts. Its namespace also has etcd and the controller."""

from harness.namespace import Namespace

CONTROLLER_ADDRESS = "192.0.2.250"


class Underlay(Namespace):
    # The hosts have no namespaces of their own.
    has_local_hosts = False

    def __init__(self, fleet, mtu):
        super().__init__(fleet, "underlay", fleet.has_local_underlay)
        self.mtu = mtu

    def get_host_address(self, index):
        return f"192.0.2.{index}"

    def connect_host(self, host):
        """Gives `host` its uplinks, its address and its routes."""
        raise NotImplementedError

    def create_link(self, host, uplink="eth0", uplink_options=""):
        """Returns the name of the underlay's end of the veth pair."""
        name = f"{host.name}-{uplink}"
        self.run_shell(
            f"ip link add {name} mtu {self.mtu} up type veth "
            f"peer {uplink} mtu {self.mtu} netns {host.name} {uplink_options}"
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


class SubnetUnderlay(Underlay):
    """One router, with a subnet for each host. Host N has 10.77.N.2, behind the device rN."""

    family = "ip"
    ROUTER_ADDRESS = "10.77.0.1"

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.run_shell(
            f"sysctl -qw net.ipv4.ip_forward=1; ip address add {self.ROUTER_ADDRESS}/32 dev lo"
        )

    def get_host_address(self, index):
        return f"10.77.{index}.2"

    def connect_host(self, host):
        device, gateway = f"r{host.index}", f"10.77.{host.index}.1"
        self.run_shell(
            f"ip link add {device} mtu {self.mtu} type veth "
            f"peer eth0 mtu {self.mtu} netns {host.name}; "
            f"ip address add {gateway}/24 dev {device}; ip link set {device} up"
        )
        # Without UDP segmentation, the router sees single packets, as on a physical link.
        host.run_shell(
            "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; ip link set eth0 up; "
            f"ip address add {host.address}/24 dev eth0; ip route add default via {gateway}; "
            "ethtool -K eth0 tx-udp-segmentation off"
        )

    def set_rules(self, *rules):
        """Replaces the nftables rules for forwarded packets, in the table `ip underlay`."""
        self.run_command(
            "nft", "-f", "-",
            input_text="table ip underlay {}\ndelete table ip underlay\n"
            "table ip underlay { chain filter { type filter hook forward priority 0;\n"
            + "\n".join(rules) + "\n}\n}\n",
        )


class LoopbackUnderlay(Underlay):
    """All processes share the loopback device of the test. Host N has 127.0.1.N."""

    has_local_hosts = True

    def __init__(self, fleet):
        super().__init__(fleet, None)

    def get_host_address(self, index):
        return f"127.0.1.{index}"

    def connect_host(self, host):
        pass

    def set_rules(self, *rules):
        """Replaces all nftables rules with `rules`, which apply to every received packet."""
        self.run_command(
            "nft", "-f", "-",
            input_text="flush ruleset\ntable inet faults {\nchain input {\n"
            "type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n",
        )
