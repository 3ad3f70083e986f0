#!/usr/bin/env python3
"""A ruleset that was saved on an adopted host must neither open nor close a bridge when it loads.

While overlayd is down, a restarted guest must stay blocked. After the hand-back, it must get every
frame. With --control, the saved ruleset is not loaded.
"""

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_until
from device_keeper import wait_for_mirror


def check_reloads(fleet, is_control):
    sender, receiver = guests = fleet.create_guests(1, 1)
    host = sender.host
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    wait_for_mirror(host)
    ruleset = "" if is_control else "flush ruleset\n" + host.run_shell("nft list ruleset")
    host.stop_daemon()
    receiver.stop_guest()
    receiver = TapGuest(host, 100, receiver.mac, receiver.port)
    host.run_command("nft", "-f", "-", input_text=ruleset)
    denied_count = count_delivered(sender, receiver) + count_delivered(sender, receiver)
    host.run_adopt("hand-back")
    wait_until(lambda: not host.run_shell("nft list tables"), "the tables are gone")
    host.run_command("nft", "-f", "-", input_text=ruleset)
    count = count_delivered(sender, receiver)
    return (denied_count, count) != (0, 20), (
        f"{denied_count} of 40 denied frames arrived, and {count} of 20 after the hand-back")


run_scenario(check_reloads, AdoptionFleet)
