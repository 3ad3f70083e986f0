#!/usr/bin/env python3
"""The single VXLAN device of an adopted host is deleted, as for a change of its options.

Local guests of one network then no longer reach each other, if any VM of the host is declared.
With --control, the host is not adopted. It needs `vlan_filtering`, so it runs on Debian's kernel
in QEMU.
"""

import sys

from connectors_setup import ConnectorFleet, create_tagged_guest, scripted_cloud
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery
from harness.debian_kernel import is_on_debian_kernel, run_on_debian_kernel
from single_device import LAYOUT, add_network, create_devices

TIMEOUT_S = 10


def run_test(fleet, is_control):
    (host,) = fleet.create_hosts(1, LAYOUT)
    create_devices(host)
    for vni in (100, 101):
        add_network(host, vni)
    scripted_cloud.add_reporting_hosts(fleet)
    sender, receiver = (create_tagged_guest(host) for _ in range(2))
    declared_guest = create_tagged_guest(host, vni=101)
    name = scripted_cloud.find_vm(fleet, declared_guest.mac)["name"]
    fleet.run_overlayctl("vm", "set-tags", name, 10)
    if not is_control:
        host.take_over("--uplink=eth0")
    wait_for_delivery(sender, receiver)

    host.run_shell("ip link delete vxlan0")
    poll_until(lambda: "no VXLAN device" in scripted_cloud.get_error(host), TIMEOUT_S)
    if poll_until(lambda: count_delivered(sender, receiver, 1), TIMEOUT_S):
        return False, "the local guests reach each other"
    return True, (f"the local guests exchange no frame for {TIMEOUT_S} s: "
                  f"{scripted_cloud.get_error(host)}")


if not is_on_debian_kernel():
    sys.exit(run_on_debian_kernel([sys.executable, "-B", *sys.argv], ("8021q",), "6.12"))
run_scenario(run_test, ConnectorFleet)
