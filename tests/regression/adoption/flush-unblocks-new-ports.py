#!/usr/bin/env python3
"""AD13, AD15: `nft flush ruleset` must not open an adopted bridge while overlayd is down.

Two guests whose frames a rule denies restart while overlayd is down, after a firewall reload. A
hand-back must still remove the table. With --control, the firewall is not reloaded.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, poll_until, run_scenario

TIMEOUT_S = 10


def check_rules(fleet, is_control):
    sender, receiver, neighbor = guests = fleet.create_guests(1, 1, 1)
    host = sender.host

    def list_tables():
        return host.run_shell("nft list tables").splitlines()

    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    poll_until(lambda: "table bridge overlayd-flush-marker" in list_tables(), TIMEOUT_S)
    host.stop_daemon()
    table = host.run_shell("nft list chain bridge overlayd forward")
    for _ in range(0 if is_control else 2):
        host.run_shell("nft flush ruleset")
        poll_until(lambda: "table bridge overlayd" in list_tables(), TIMEOUT_S)
    sender.stop_guest()
    receiver.stop_guest()
    sender, receiver = (TapGuest(host, 100, guest.mac, guest.port) for guest in (sender, receiver))
    counts = (count_delivered(sender, receiver),
              count_delivered(neighbor, receiver, destination_mac=BROADCAST_MAC),
              count_delivered(neighbor, receiver))
    if counts != (0, 0, 0):
        return True, (
            f"of 20 denied frames each, a restarted guest got {counts[0]} from the other one, and "
            f"{counts[1]} broadcasts and {counts[2]} unicast frames from an attached guest")
    if host.run_shell("nft list chain bridge overlayd forward") != table:
        return True, "the restored chain differs from the original"
    host.run_adopt("hand-back")
    if not poll_until(lambda: not list_tables(), TIMEOUT_S):
        return True, f"after the hand-back, these remain: {list_tables()}"
    count = count_delivered(sender, receiver)
    return count != 20, f"no denied frame passed, and {count} of 20 after the hand-back"


run_scenario(check_rules, AdoptionFleet)
