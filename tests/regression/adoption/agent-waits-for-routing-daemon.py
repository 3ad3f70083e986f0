#!/usr/bin/env python3
"""The agent acknowledges a move only once a routing daemon has changed its entries.

The VM moves cold from h1 to h2. The `nolearning` h3 has `extern_learn` entries, as from FRR, which
the agent must leave alone. With --control, they change at once.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery
from agents import list_awaited_hosts, list_destinations, start_agent

# Exceeds the packet lifetime that follows an acknowledgement.
OBSERVATION_S = 4


def check_move(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    old_host, new_host, kernel_host = fleet.hosts

    def announce_host(host):
        kernel_host.run_shell(
            f"bridge fdb append 00:00:00:00:00:00 dev vxlan100 dst {host.address}; "
            f"bridge fdb replace {mover.mac} dev vxlan100 self dynamic extern_learn "
            f"dst {host.address}")

    kernel_host.run_shell("ip link set vxlan100 type vxlan nolearning")
    announce_host(old_host)
    fleet.apply_entries(format_network(100), format_vm("mover", mover), format_vm("client", client))
    fleet.adopt_hosts(old_host, new_host)
    start_agent(fleet, kernel_host)
    wait_for_delivery(client, mover)

    mover.stop_guest()
    fleet.run_overlayctl("vm", "move", "mover", new_host.name, "--cold", "--wait")
    moved = TapGuest(new_host, 100, mover.mac, "vnet9")
    wait_for_delivery(moved, client)
    observations = []
    if not is_control:
        poll_until(lambda: not list_awaited_hosts(fleet), OBSERVATION_S)
        observations.append(
            (list_awaited_hosts(fleet), list_destinations(kernel_host, mover.mac),
             count_delivered(client, moved)) == (["h3"], [old_host.address], 20))
    announce_host(new_host)
    observations.append(poll_until(lambda: not list_awaited_hosts(fleet), 10))
    observations.append(count_delivered(client, moved) == 20)
    return not all(observations), (
        f"[relayed while awaited,] acknowledged after the change, delivered: {observations}")


run_scenario(check_move, AdoptionFleet)
