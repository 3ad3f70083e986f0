#!/usr/bin/env python3
"""`import` and `take-over` refuse a port with the constant address fe:ff:ff:ff:ff:ff.

With --control, the port has an address with another first byte.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, run_scenario


def check_port_address(fleet, is_control):
    (host,) = fleet.create_hosts(1)
    host.create_bridge(100)
    port_address = ("fa" if is_control else "fe") + ":ff:ff:ff:ff:ff"
    guest = TapGuest(host, 100, "52:54:00:00:00:01", "vnet1", port_address)
    guest.send_frame(BROADCAST_MAC, 0)
    results = [host.run_adopt("import", check=False)]
    fleet.apply_entries(format_network(100), format_vm("vm", guest, 'interface = "vnet1"'))
    host.start_daemon()
    results.append(host.run_adopt("take-over", check=False))
    return any(result.returncode for result in results), "; ".join(
        f"{name} exited {result.returncode}: {' '.join(result.stderr.split())}"
        for name, result in zip(("import", "take-over"), results)
    )


run_scenario(check_port_address, AdoptionFleet)
