#!/usr/bin/env python3
"""The agent must not make an unannounced migration between `nolearning` hosts worse.

VNI 100 only floods, VNI 101 has permanent entries as from Neutron's l2population, and VNI 102 has
`extern_learn` entries as from FRR. A guest of each migrates from h2 to h3, while the inventory
stays as it is. With --control, no agent runs.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario
from agents import start_agent

ENTRY_FLAGS = {100: None, 101: "permanent", 102: "dynamic extern_learn"}


def write_entries(fleet, guests):
    for guest in guests:
        for host in fleet.hosts:
            if (flags := ENTRY_FLAGS[guest.vni]) and host is not guest.host:
                host.run_shell(f"bridge fdb replace {guest.mac} dev vxlan{guest.vni} self {flags} "
                               f"dst {guest.host.address}")


def check_migrations(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    for vni in ENTRY_FLAGS:
        for host in fleet.hosts:
            host.create_bridge(vni, "nolearning")
            for peer in set(fleet.hosts) - {host}:
                host.run_shell(f"bridge fdb append 00:00:00:00:00:00 dev vxlan{vni} "
                               f"dst {peer.address}")

    def create_guests(host, index):
        return [TapGuest(host, vni, f"52:54:00:00:{vni:02x}:0{index}", f"vnet{vni}{index}")
                for vni in ENTRY_FLAGS]

    clients, movers, neighbors = (create_guests(host, index)
                                  for index, host in enumerate(fleet.hosts))
    guests = clients + movers + neighbors
    write_entries(fleet, guests)
    fleet.apply_entries(
        *map(format_network, ENTRY_FLAGS), *(format_vm(guest.port, guest) for guest in guests),
        runs_sync=False,
    )
    for host in () if is_control else fleet.hosts:
        start_agent(fleet, host)

    for mover in movers:
        mover.stop_guest()
    arrivals = create_guests(third, 1)
    write_entries(fleet, arrivals)
    for guest in arrivals:
        guest.send_frame(BROADCAST_MAC, 0)
    for host in () if is_control else fleet.hosts:
        host.run_adopt("sync")
    counts = [[count_delivered(*pair)
               for pair in ((client, guest), (neighbor, guest), (guest, client))]
              for client, neighbor, guest in zip(clients, neighbors, arrivals)]
    return counts != [[20] * 3] * 3, f"of 20 frames in each direction and network, {counts} arrived"


run_scenario(check_migrations, AdoptionFleet)
