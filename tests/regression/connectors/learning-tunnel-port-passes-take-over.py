#!/usr/bin/env python3
"""`take-over` accepts an FRR host without `learning off` if its network has no remote VM yet.

Its guest's entry is then sticky, so FRR on an unmanaged host rejects the guest's announcements
after a migration, and the idle guest is unreachable. With --control, the remote VM starts before
the take-over, which then refuses the host.
"""

import dataclasses
import time

from connectors_setup import ConnectorFleet, Evpn, create_tagged_guest, scripted_cloud
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until

# Those of QEMU's five RARP requests.
ANNOUNCEMENT_DELAYS_S = (0, 0.05, 0.15, 0.25, 0.35)
TIMEOUT_S = 15


class LearningEvpn(Evpn):
    layout = dataclasses.replace(Evpn.layout, port_options="neigh_suppress on")


def wait_for_remote_entry(host, guest):
    wait_until(lambda: f"{guest.mac} dst" in host.run_shell("bridge fdb show dev vxlan100"),
               f"{host.name} has an entry for {guest.mac}")


def run_test(fleet, is_control):
    cloud = LearningEvpn(fleet)
    h1, h2, h3 = cloud.hosts
    cloud.start_agents()
    guest = create_tagged_guest(h1)
    guest.announce_address()
    if not is_control:
        h1.take_over(check=False)
    peer = create_tagged_guest(h3)
    peer.announce_address()
    wait_for_remote_entry(h1, peer)
    if is_control:
        h1.take_over(check=False)
    owner = h1.get_owner()
    h2.create_network(100)
    wait_for_remote_entry(h2, guest)

    scripted_cloud.write_domain(h1, guest, "migration out")
    moved_guest = TapGuest(h2, mac=guest.mac)
    scripted_cloud.write_domain(h2, moved_guest, "migration in")
    scripted_cloud.run_hook(h2, moved_guest)
    for delay_s in ANNOUNCEMENT_DELAYS_S:
        time.sleep(delay_s)
        moved_guest.announce_address()
    scripted_cloud.write_domain(h2, moved_guest)
    guest.stop_guest()
    scripted_cloud.remove_domain(h1, guest)

    is_reachable = poll_until(lambda: count_delivered(peer, moved_guest, 1), TIMEOUT_S)
    return not is_reachable, (
        f"the owner of h1 is {owner}, and the migrated guest is "
        + ("reachable" if is_reachable else f"unreachable for {TIMEOUT_S} s"))


run_scenario(run_test, ConnectorFleet)
