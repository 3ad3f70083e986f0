#!/usr/bin/env python3
"""A container whose host-side veth address begins with fe is never reported.

LXC sets that byte on every host-side veth, and keeps the five random ones. The
MACAddressPolicy=persistent of systemd-udevd gives it to 1 in 64 new devices, such as Neutron's DHCP
and router ports and the veths of Incus. With --control, the first byte is fa.
"""

from cloud_setup import CloudFleet, create_reporting_hosts, get_host_status, require
from harness import Layout, LinuxGuest, poll_until, run_scenario

TIMEOUT_S = 20


class Container(LinuxGuest):
    """Its host-side veth gets `port_address` before it joins the bridge."""

    def __init__(self, host, port_address):
        self._port_address = port_address
        super().__init__(host)

    def _attach_port(self, host):
        host.run_shell(f"ip link set {self.port} address {self._port_address}")
        super()._attach_port(host)


def run_test(fleet, is_control):
    first_byte = "fa" if is_control else "fe"
    layout = Layout(has_libvirt_addresses=False)
    h1, h2 = create_reporting_hosts(fleet, 2, layout)
    peer = LinuxGuest(h2)

    def create_container():
        container = Container(h1, f"{first_byte}:3c:91:d7:08:6b")
        container.announce_address()
        return container

    container = create_container()
    require(poll_until(lambda: container.can_ping(peer.ipv4), 10), "kernel VXLAN delivers")
    container.delete_guest()
    fleet.run_overlayctl("wait")
    fleet.adopt_hosts()
    container = create_container()
    if poll_until(lambda: container.can_ping(peer.ipv4), TIMEOUT_S):
        return False, "the new container reaches its peer on adopted hosts"
    return True, (f"the new container has no network after {TIMEOUT_S} s on an adopted host, where "
                  f"kernel VXLAN delivered; h1's error: {get_host_status(h1)['error']}")


run_scenario(run_test, CloudFleet)
