#!/usr/bin/env python3
"""A bridge of an adopted host is deleted and created again, and gets its old VXLAN device.

A new TAP device then takes the bridge's MTU, as libvirt makes it. With --control, no host is
adopted.
"""

import time

from adoption_setup import AdoptionFleet
from harness import run_scenario


def get_mtu(host, device):
    return int(host.run_shell(f"cat /sys/class/net/{device}/mtu"))


def check_mtus(fleet, is_control):
    (guest,) = fleet.create_guests(1)
    host = guest.host
    fleet.apply_guests(guest)
    if not is_control:
        fleet.adopt_hosts(host)
    guest.stop_guest()
    host.run_shell("ip link delete br100")
    time.sleep(1)
    host.run_shell("ip link add br100 up type bridge; ip link set vxlan100 master br100")
    time.sleep(2)
    bridge_mtu = get_mtu(host, "br100")
    result = host.run_command(
        "sh",
        "-ec",
        "ip tuntap add vnet2 mode tap; " f"ip link set vnet2 mtu {bridge_mtu}",
        check=False,
    )
    if not is_control:
        host.run_adopt("hand-back")
    tunnel_mtu = get_mtu(host, "vxlan100")
    return (bridge_mtu, tunnel_mtu) != (1500, 1500), (
        f"the new bridge's MTU is {bridge_mtu}, giving "
        f"it to a TAP device exited {result.returncode}, "
        f"and the VXLAN device's MTU under the kernel is {tunnel_mtu}; expected 1500"
    )


run_scenario(check_mtus, AdoptionFleet)
