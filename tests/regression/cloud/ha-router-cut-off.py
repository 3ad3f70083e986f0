#!/usr/bin/env python3
"""A Neutron HA router is cut off from adopted hosts while its active instance is not the one that
was reported first.

With l3_ha, each network host has a port with the router's one MAC address, and keepalived gives the
IP address to one of them. Only the compute host is adopted, without --force. With --control, no
failover follows the take-over. With --standby-first, there is no failover either, but the standby's
host joins first, so the take-over itself cuts the router off.
"""

import sys

from cloud_setup import CloudFleet, get_host_status, join_host, require, wait_for_vm
from harness import Layout, LinuxGuest, poll_until, run_scenario

ROUTER_MAC, ROUTER_IP, ROUTER_PORT = "fa:16:3e:00:00:01", "10.100.0.254", "tap7d1c2a90-4e"
TIMEOUT_S = 30


def activate_router(active, standby):
    """Does what keepalived does in a failover."""
    standby.run_shell("ip address flush dev eth0")
    active.run_shell(f"ip address add {ROUTER_IP}/24 dev eth0; "
                     f"busybox arping -q -U -c 2 -I eth0 {ROUTER_IP} || true")


def run_test(fleet, is_control):
    is_standby_first = "--standby-first" in sys.argv
    compute, *network_hosts = fleet.create_hosts(3)
    vm = LinuxGuest(compute)
    first, second = (LinuxGuest(host, has_addresses=False, mac=ROUTER_MAC, port=ROUTER_PORT,
                                layout=Layout(has_libvirt_addresses=False))
                     for host in network_hosts)
    for router in (first, second):
        # Neutron turns IPv6 off on a standby's devices, so that it sends nothing.
        router.run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1")
    for active, standby in ((second, first), (first, second)):
        activate_router(active, standby)
        require(poll_until(lambda: vm.can_ping(ROUTER_IP), 5), "kernel VXLAN follows a failover")

    reported = second if is_standby_first else first
    join_host(reported.host)
    wait_for_vm(reported)
    for host in fleet.hosts:
        if host is not reported.host:
            join_host(host)
    wait_for_vm(vm)
    require(vm.can_ping(ROUTER_IP), "the VM reaches its router before the take-over")
    if (result := compute.take_over(check=False)).returncode == 3:
        return False, f"the take-over is refused: {result.output.strip()}"
    require(result.returncode == 0, f"the take-over succeeds: {result.output}")
    if not is_standby_first:
        require(poll_until(lambda: vm.can_ping(ROUTER_IP), 5), "the VM still reaches its router")
        if not is_control:
            activate_router(second, first)
    if poll_until(lambda: vm.can_ping(ROUTER_IP), TIMEOUT_S):
        return False, "the VM of the adopted host reaches its router"
    active_host = (first if is_standby_first else second).host
    return True, (f"the VM of the adopted host has not reached its router for {TIMEOUT_S} s; "
                  f"{active_host.name}'s error: {get_host_status(active_host)['error']}")


run_scenario(run_test, CloudFleet)
