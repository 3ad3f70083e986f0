#!/usr/bin/env python3
"""In a stateful network, a second domain with a running VM's MAC address starts on that VM's host.

The running VM loses its entry and its network, and the second domain gets its frames. With
--control, the network is not stateful, and the second port is blocked.
"""

from connectors_setup import ConnectorFleet, create_tagged_guest, scripted_cloud
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery, wait_until


def run_test(fleet, is_control):
    h1, h2 = scripted_cloud.create_reporting_hosts(fleet, 2, 2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100",
                         f"--stateful={str(not is_control).lower()}")
    running_vm, peer = create_tagged_guest(h1), create_tagged_guest(h2)
    wait_for_delivery(running_vm, peer)
    wait_for_delivery(peer, running_vm)

    clone = create_tagged_guest(h1, mac=running_vm.mac)
    wait_until(lambda: "has another port" in scripted_cloud.get_error(h1), "a port is blocked")
    poll_until(lambda: count_delivered(peer, clone), 3)
    sent_count = count_delivered(running_vm, peer)
    received_count, diverted_count = (count_delivered(peer, guest) for guest in (running_vm, clone))
    return (sent_count, received_count, diverted_count) != (20, 20, 0), (
        f"of 20 frames, the running VM sends {sent_count} and receives {received_count}, and the "
        f"second domain receives {diverted_count}")


run_scenario(run_test, ConnectorFleet)
