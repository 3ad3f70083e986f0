#!/usr/bin/env python3
"""A managed host behind a veth uplink must deliver kernel VXLAN's aggregates from any source port.

A kernel with `srcport 49152 65535`, or with a wide ip_local_port_range, sends some flows from the
ports 61440-61567. Here all flows have such a port. With --control, none has.
"""

from harness import Fleet, Layout, LinuxGuest, run_scenario
from virtual_link_setup import check_aggregates, create_tap_guest


def check_delivery(fleet, is_control):
    ports = "50000 50127" if is_control else "61440 61567"
    receiver_host, sender_host = fleet.create_hosts(
        2, Layout(vxlan_options=f"{Layout.vxlan_options} srcport {ports}"))
    sender = LinuxGuest(sender_host)
    return check_aggregates(sender, create_tap_guest(fleet, receiver_host), receiver_host)


run_scenario(check_delivery, Fleet, timeout_s=110)
