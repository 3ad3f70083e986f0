#!/usr/bin/env python3
"""Two guests of an unmanaged host restart with each other's TAP names, and `sync` runs as they
boot.

Their hypervisor sets no `fe` port address. With --control, they send before that `sync`.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

DATABASE_MAC = "52:54:00:00:00:01"
WEB_MAC = "52:54:00:00:00:02"


def start_guests(host, macs):
    guests = [
        TapGuest(host, 100, mac, f"tap{index}", port_address=f"3a:00:00:00:aa:0{index}")
        for index, mac in enumerate(macs)
    ]
    time.sleep(1.5)
    return guests


def send_broadcasts(*guests):
    for guest in guests:
        guest.send_frame(BROADCAST_MAC, 0)


def check_restart(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100)
    database, web = start_guests(first, (DATABASE_MAC, WEB_MAC))
    client = TapGuest(second, 100, "52:54:00:00:00:03", "vnet0")
    send_broadcasts(database, web)
    # `import` writes the same `interface` keys.
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 3, destination_tag = 2, action = "deny" }]'),
        format_vm("database", database, 'interface = "tap0"\ntags = [1]'),
        format_vm("web", web, 'interface = "tap1"\ntags = [2]'),
        format_vm("client", client, "tags = [3]"),
    )
    wait_for_delivery(client, database)

    database.stop_guest()
    web.stop_guest()
    web, database = start_guests(first, (WEB_MAC, DATABASE_MAC))
    if not is_control:
        first.run_adopt("sync")
    for _ in range(3):
        send_broadcasts(database, web)
        first.run_adopt("sync")

    def measure_delivery():
        return tuple(
            count_delivered(client, guest, destination_mac=DATABASE_MAC)
            for guest in (database, web)
        )

    unmanaged_counts = measure_delivery()
    first.start_daemon()
    result = first.run_adopt("take-over", check=False)
    counts = measure_delivery()
    return (unmanaged_counts, counts) != ((20, 0), (20, 0)), (
        f"of 20 frames for the database, {unmanaged_counts[0]} "
        f"reached it and {unmanaged_counts[1]} "
        f"the web guest after 3 more runs of sync; take-over exited {result.returncode}, and then "
        f"{counts[0]} reached it and {counts[1]} the web guest, which a rule denies"
    )


run_scenario(check_restart, AdoptionFleet)
