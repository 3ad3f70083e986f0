"""How a platform builds a host's bridges and VXLAN devices."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Layout:
    """The strings are arguments of `ip link`. They may have {vni}, {address} and {group}."""

    bridge_name: str = "br{vni}"
    # A bridge that snoops sends IGMP reports from its own address.
    bridge_options: str = "mcast_snooping 0"
    vxlan_name: str = "vxlan{vni}"
    vxlan_options: str = "dstport 4789 local {address}"
    # Of the VXLAN device as a port of its bridge.
    port_options: str = ""
    # The bridge and the VXLAN device have link-local IPv6 addresses, and so send frames.
    has_ipv6: bool = False
    # Each VXLAN device floods to a list of all other hosts.
    has_static_peers: bool = True
    # Each guest has a bridge of its own, which a veth pair connects to the network's.
    has_firewall_bridges: bool = False
    # The names of a guest's device, and of the port that leads to its firewall bridge.
    port_name: str = "vnet{index}"
    firewall_port_name: str = "fwpr{index}"
    # Run once a guest's port is on its network's bridge. They may have {port} and {vni}.
    port_commands: str = ""
    # A guest's port has the guest's address with the first byte fe.
    has_libvirt_addresses: bool = True
    mtu: int = 1500
