#!/usr/bin/env python3
"""A second libvirt domain with a running VM's MAC address starts on that VM's host.

Its port is blocked, but its tags replace those of the running VM, which then passes the rules.
With --control, the second domain has another address.
"""

from connectors_setup import ConnectorFleet, check_setup, create_tagged_guest, scripted_cloud
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery

DENIED_TAG, ALLOWED_TAG, SERVER_TAG = 1, 2, 3


def run_test(fleet, is_control):
    h1, h2 = scripted_cloud.create_reporting_hosts(fleet, 2, 2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--libvirt-tags=true")
    client, server = create_tagged_guest(h1, DENIED_TAG), create_tagged_guest(h2, SERVER_TAG)
    wait_for_delivery(client, server)
    fleet.run_overlayctl("rule", "add", "shop", "deny", f"--from={DENIED_TAG}", "--wait")
    check_setup(count_delivered(client, server) == 0, "the rule denies the client's frames")

    create_tagged_guest(h1, ALLOWED_TAG, mac=None if is_control else client.mac, waits=is_control)
    delivered_count = poll_until(lambda: count_delivered(client, server), 3)
    tags = scripted_cloud.find_vm(fleet, client.mac).get("tags")
    return delivered_count > 0, (
        f"{delivered_count} of 20 denied frames arrive, and the client's entry has the tags {tags}")


run_scenario(run_test, ConnectorFleet)
