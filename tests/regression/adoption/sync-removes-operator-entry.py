#!/usr/bin/env python3
"""`sync` removes the operator's sticky entry for a local VM's further address, and cuts it off.

The port has `learning off flood off` and a static entry for each address of its guest. With
--control, the entries are not sticky.
"""

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import SetupError, count_delivered, run_scenario

FURTHER_MAC = "02:aa:00:00:00:01"


def check_sync(fleet, is_control):
    server, client = fleet.create_guests(1, 1)
    server.host.run_shell(f"bridge link set dev {server.port} learning off flood off")
    for mac in (server.mac, FURTHER_MAC):
        server.host.run_shell(
            f"bridge fdb replace {mac} dev {server.port} master static"
            + ("" if is_control else " sticky")
        )
    if count_delivered(client, server, destination_mac=FURTHER_MAC) != 20:
        raise SetupError(f"{FURTHER_MAC} was unreachable before sync")
    fleet.apply_entries(
        format_network(100),
        format_vm("server", server, f'extra_macs = ["{FURTHER_MAC}"]'),
        format_vm("client", client),
    )
    delivered_count = count_delivered(client, server, destination_mac=FURTHER_MAC)
    return delivered_count != 20, f"after sync, {delivered_count} of 20 reached {FURTHER_MAC}"


run_scenario(check_sync, AdoptionFleet)
