#!/usr/bin/env python3
"""`take-over` finds no uplink on an FRR host with net.ipv4.nexthop_compat_mode=0.

FRR's routes refer to next hop objects, whose devices a route dump then omits. With --control, the
setting keeps its default.
"""

from connectors_setup import ConnectorFleet, Evpn, scripted_cloud
from harness import run_scenario


def run_test(fleet, is_control):
    cloud = Evpn(fleet, host_count=2)
    cloud.start_agents()
    client, server = map(cloud.create_vm, cloud.hosts)
    for guest in (client, server):
        scripted_cloud.wait_for_vm(fleet, guest.mac)
    if not is_control:
        client.host.run_shell("sysctl -qw net.ipv4.nexthop_compat_mode=0")
    client.wait_for_ping(server.ipv4)
    result = client.host.take_over(check=False)
    return result.returncode != 0, f"take-over exits {result.returncode}: {result.output.strip()}"


run_scenario(run_test, ConnectorFleet)
