#!/usr/bin/env python3
"""overlayd must repair the nftables table `bridge overlayd` after another program has changed it.

A ruleset that was saved before a guest started is loaded again, and then the table's rules are
flushed. With --control, the ruleset does not change.
"""

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery

REPAIR_TIMEOUT_S = 10
DROP_RULE = "oif ^ 1073741824 != @ports iif ^ 1073741824 == @ports drop"


def check_repair(fleet, is_control):
    first, second = fleet.create_guests(1, 1)
    host = first.host
    fleet.apply_guests(first, second)
    fleet.adopt_hosts(host)
    second.stop_guest()
    poll_until(lambda: second.port not in host.run_shell("nft list ruleset"), REPAIR_TIMEOUT_S)
    saved_table = host.run_shell("nft list table bridge overlayd")
    second = TapGuest(host, 100, second.mac, "vnet9")
    wait_for_delivery(first, second)
    if not is_control:
        host.run_command("nft", "-f", "-", input_text="flush ruleset\n" + saved_table)
    if not poll_until(lambda: count_delivered(first, second) == 20, REPAIR_TIMEOUT_S):
        return True, f"after the reload, the guest of {second.port} gets no frames"
    if not is_control:
        host.run_shell("nft flush table bridge overlayd")
    if not poll_until(lambda: DROP_RULE in host.run_shell("nft list table bridge overlayd"),
                      REPAIR_TIMEOUT_S):
        return True, "after the flush, the table has no rules"
    error = host.get_status()["error"]
    return error != "", f"the table was repaired twice; h1's error: {error!r}"


run_scenario(check_repair, AdoptionFleet)
