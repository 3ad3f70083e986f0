#!/usr/bin/env python3
"""The source's agent restarts after Proxmox has moved a migrating guest's configuration file.

The new process reports the guest as staying, which cancels the armed move. The guest resumes on the
destination, and has no network while its old port exists. With --control, the agent keeps running.
"""

from connectors_setup import ConnectorFleet, scripted_cloud
from discovery.proxmox_cluster import LAYOUT, ProxmoxCluster
from harness import (TapGuest, count_delivered, poll_until, run_scenario, wait_for_delivery,
                     wait_until)

CANCELLATION_TIMEOUT_S = 2


class StepwiseCluster(ProxmoxCluster):
    def move_configuration(self, guest, host):
        old_path = self._get_path(guest)
        self._nodes[guest.index] = host.name
        self._get_path(guest).parent.mkdir(parents=True, exist_ok=True)
        old_path.rename(self._get_path(guest))
        self._write_list()


def run_test(fleet, is_control):
    h1, h2, h3 = fleet.create_hosts(3, LAYOUT)
    cluster = StepwiseCluster(fleet)
    scripted_cloud.add_reporting_hosts(fleet, 3)
    guest, peer = TapGuest(h1), TapGuest(h3)
    cluster.write_guest(guest)
    cluster.write_guest(peer)
    wait_for_delivery(peer, guest)

    cluster.write_guest(guest, is_locked=True)
    moved_guest = TapGuest(h2, mac=guest.mac, port=guest.port)
    wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")
    fleet.run_overlayctl("wait")
    cluster.move_configuration(guest, h2)
    if not is_control:
        h1.agent.kill()
        h1.agent.wait()
        scripted_cloud.start_agent(h1)
    is_cancelled = poll_until(lambda: not fleet.get_status()["moving_vms"], CANCELLATION_TIMEOUT_S)

    moved_guest.announce_address()
    counts = count_delivered(moved_guest, peer), count_delivered(peer, moved_guest)
    return counts != (20, 20), (
        f"the move is {'cancelled' if is_cancelled else 'kept'}; of 20 frames, {counts[0]} from "
        f"the resumed guest and {counts[1]} to it arrive")


run_scenario(run_test, ConnectorFleet)
