#!/usr/bin/env python3
"""AD3: a change to another nftables table must not make overlayd run a transaction.

A concurrent transaction makes ebtables 1.8.9 fail, and with it libvirt's start of a guest that has
an nwfilter. A rewrite gives the rules new handles. With --control, nothing else changes.
"""

import time

from adoption_setup import AdoptionFleet, format_network, format_vm
from harness import SetupError, poll_until, run_scenario

TIMEOUT_S = 10


def check_rewrites(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host

    def list_rules():
        return host.run_shell("nft --handle list chain bridge overlayd forward")

    def are_rules_stable():
        rules = list_rules()
        time.sleep(2.5)
        return list_rules() == rules

    fleet.apply_entries(format_network(100), *(format_vm(guest.port, guest) for guest in guests))
    fleet.adopt_hosts(host)
    if not poll_until(are_rules_stable, 3 * TIMEOUT_S):
        raise SetupError("the rules of an idle host keep changing")
    expected_rules = list_rules()
    for index in range(0 if is_control else 100):
        host.run_shell(f"ebtables -t nat -N filter{index}")
    time.sleep(2.5)
    if list_rules() != expected_rules:
        return True, "overlayd rewrote its table after changes to another one"
    host.run_shell("nft flush chain bridge overlayd forward")
    is_repaired = poll_until(lambda: list_rules().count("\n") == expected_rules.count("\n"),
                             TIMEOUT_S)
    return not is_repaired, f"no needless rewrite; a flushed chain is repaired: {is_repaired}"


run_scenario(check_rewrites, AdoptionFleet)
