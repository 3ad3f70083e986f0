#!/usr/bin/env python3
"""AD13, AD15: no denied frame may pass between `nft flush ruleset` and the table's restoration.

overlayd is down and a guest has restarted. SIGSTOP prolongs the device keeper's reaction time.
With --control, the firewall is not reloaded.
"""

import os
import signal
from pathlib import Path

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_until


def check_rules(fleet, is_control):
    sender, receiver = guests = fleet.create_guests(1, 1)
    host = sender.host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    wait_until(lambda: "overlayd-flush-marker" in host.run_shell("nft list tables"),
               "the device keeper has a backup")
    host.stop_daemon()
    receiver.stop_guest()
    receiver = TapGuest(host, 100, receiver.mac, receiver.port)
    # The fleet has its own PID namespace.
    [keeper_pid] = [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/comm")
                    if path.read_text().strip() == "overlay-devices"]
    os.kill(keeper_pid, signal.SIGSTOP)
    if not is_control:
        host.run_shell("nft flush ruleset")
    count = count_delivered(sender, receiver)
    return count != 0, f"a restarted guest got {count} of 20 denied frames"


run_scenario(check_rules, AdoptionFleet)
