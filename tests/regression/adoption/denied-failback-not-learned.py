#!/usr/bin/env python3
"""A shared address must return to a remote VM after an adopted guest has used it only locally.

The rules let a client beside the local server send to both servers, and deny everything else. With
--control, the local server sends a broadcast instead of a unicast frame.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import BROADCAST_MAC, SetupError, count_delivered, run_scenario, wait_for_delivery

SHARED_MAC = "00:00:5e:00:01:01"
RULES = 'default = "deny"\nrules = [{ source_tag = 1, destination_tag = 2, action = "allow" }]'


def check_failback(fleet, is_control):
    client, local_server, remote_server = fleet.create_guests(1, 1, 2)
    server_keys = f'tags = [2]\nextra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100, RULES), format_vm("client", client, "tags = [1]"),
        format_vm("local-server", local_server, server_keys),
        format_vm("remote-server", remote_server, server_keys),
    )
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(client, remote_server)

    def claim_address(server, destination_mac):
        for _ in range(3):
            server.send_frame(destination_mac, 0, source_mac=SHARED_MAC)
            time.sleep(0.5)
        return count_delivered(client, server, destination_mac=SHARED_MAC)

    if (claim_address(remote_server, BROADCAST_MAC) != 20
            or claim_address(local_server, BROADCAST_MAC if is_control else client.mac) != 20):
        raise SetupError(f"the client does not reach {SHARED_MAC} before the failback")
    count = claim_address(remote_server, BROADCAST_MAC)
    return count != 20, f"after 3 announcements, the remote server got {count} of 20 frames"


run_scenario(check_failback, AdoptionFleet)
