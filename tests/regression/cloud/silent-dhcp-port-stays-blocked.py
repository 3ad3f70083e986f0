#!/usr/bin/env python3
"""In a network with rules, a new Neutron DHCP port gets no request, so it never sends.

Neutron configures the namespace's end of the veth pair first, and the linuxbridge agent adds the
other end to the bridge seconds later. The agent reports the port from its peer's address, but
overlayd identifies it only after a frame, and dnsmasq only answers. The rules allow the traffic.
With --control, the network has no rules.
"""

from cloud_setup import (CloudFleet, create_reporting_hosts, get_host_status, wait_for_vm,
                         write_domain)
from harness import LinuxGuest, Namespace, poll_until, run_scenario, wait_until

DHCP_MAC, DHCP_PORT = "fa:16:3e:00:00:02", "tap2b9e51c7-0d"
TIMEOUT_S = 30


def run_test(fleet, is_control):
    compute, network_host = create_reporting_hosts(fleet, 2)
    fleet.adopt_hosts()
    rules = [] if is_control else ["--default=deny", "--rule=allow:1:1"]
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default-tags=1", *rules)
    vm = LinuxGuest(compute)
    write_domain(compute, vm)
    wait_for_vm(vm)

    network_host.create_network(100)
    server = Namespace(fleet, "qdhcp")
    network_host.run_shell(
        f"ip link add {DHCP_PORT} type veth peer ns0 address {DHCP_MAC} netns {server.name}; "
        f"sysctl -qw net.ipv6.conf.{DHCP_PORT}.disable_ipv6=1; ip link set {DHCP_PORT} up")
    server.run_shell("sysctl -qw net.ipv6.conf.ns0.disable_ipv6=1; ip link set ns0 up; "
                     "ip address add 10.100.0.250/24 dev ns0")
    server.start_process("dnsmasq", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--port=0",
                         "--no-ping", "--leasefile-ro", "--dhcp-range=10.100.0.200,10.100.0.240")
    wait_until(lambda: ":67 " in server.run_shell("ss -lun"), "dnsmasq listens")
    network_host.run_shell(f"ip link set {DHCP_PORT} master br100")

    def gets_lease():
        return vm.run_command("busybox", "udhcpc", "-i", "eth0", "-fnqB", "-t1", "-T1", "-s",
                              "/bin/true", check=False).returncode == 0

    if poll_until(gets_lease, TIMEOUT_S):
        return False, "the VM gets a DHCP lease"
    return True, (f"the VM has got no DHCP lease for {TIMEOUT_S} s; {network_host.name}'s error: "
                  f"{get_host_status(network_host)['error']}")


run_scenario(run_test, CloudFleet)
