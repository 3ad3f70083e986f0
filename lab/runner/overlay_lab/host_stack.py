"""Counts the tenant packets that reach a host's own network stack, which must be none."""

from . import sandbox
from .environment import Environment
from .receive_queues import NETWORK_STATISTICS


def _read_ipv6_receive_count(name: str) -> int:
    counts = dict(line.split() for line in (NETWORK_STATISTICS / name).read_text().splitlines())
    return int(counts["Ip6InReceives"])


def read_tenant_packet_count(host_name: str) -> int:
    """The underlay carries only IPv4 unicast, so every other IP packet came from a tenant."""
    with sandbox.enter_namespace(host_name):
        names, counts = (line.split() for line in
                         (NETWORK_STATISTICS / "netstat").read_text().splitlines()
                         if line.startswith("IpExt:"))
        ipv4_count = sum(int(counts[names.index(key)]) for key in ("InBcastPkts", "InMcastPkts"))
        if not (NETWORK_STATISTICS / "snmp6").exists():  # The kernel was built without IPv6.
            return ipv4_count
        return (ipv4_count + _read_ipv6_receive_count("snmp6")
                - _read_ipv6_receive_count("dev_snmp6/lo"))


def record_tenant_packets(environment: Environment, host_names: list[str]) -> None:
    for name in host_names:
        if packet_count := read_tenant_packet_count(name):
            environment.add_record("host_stack", environment.get_time_ns(), host=name,
                                   packet_count=packet_count)
