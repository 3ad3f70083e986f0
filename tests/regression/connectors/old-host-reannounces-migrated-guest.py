#!/usr/bin/env python3
"""With FRR, an idle guest migrates from an adopted host to an unmanaged one whose agent restarts.

The old host writes its static entry again after the guest has left. FRR announces that as a later
move, and removes the new host's entry, from which the agent would report the arrival. The move
stays armed, and adopted hosts keep sending to the old host. With --controller, the controller
restarts in place of the agent. With --control, neither does.
"""

import sys
import time

from connectors_setup import ConnectorFleet, Evpn, create_tagged_guest, scripted_cloud
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_for_delivery

# Those of QEMU's five RARP requests.
ANNOUNCEMENT_DELAYS_S = (0, 0.05, 0.15, 0.25, 0.35)
# RestartSec of the agent's service.
RESTART_DELAY_S = 1
TIMEOUT_S = 15


def run_test(fleet, is_control):
    restarts_controller = "--controller" in sys.argv and not is_control
    restarts_agent = not restarts_controller and not is_control
    cloud = Evpn(fleet)
    h1, h2, h3 = cloud.hosts
    cloud.start_agents()
    guest, _, peer = guests = [create_tagged_guest(host) for host in cloud.hosts]
    for sender in guests:
        sender.announce_address()
    fleet.adopt_hosts(h1, h3)
    wait_for_delivery(peer, guest)

    scripted_cloud.write_domain(h1, guest, "migration out")
    moved_guest = TapGuest(h2, mac=guest.mac)
    scripted_cloud.write_domain(h2, moved_guest, "migration in")
    scripted_cloud.run_hook(h2, moved_guest)
    fleet.run_overlayctl("wait")
    if restarts_controller:
        fleet.kill_controllers()
    if restarts_agent:
        h2.agent.kill()
        h2.agent.wait()
    for delay_s in ANNOUNCEMENT_DELAYS_S:
        time.sleep(delay_s)
        moved_guest.announce_address()
    scripted_cloud.write_domain(h2, moved_guest)
    guest.stop_guest()
    scripted_cloud.remove_domain(h1, guest)
    time.sleep(RESTART_DELAY_S)
    if restarts_controller:
        fleet.start_controller()
    if restarts_agent:
        scripted_cloud.start_agent(h2)

    if poll_until(lambda: count_delivered(peer, moved_guest, 1), TIMEOUT_S):
        return False, "the migrated guest is reachable"
    return True, (f"the migrated guest is unreachable for {TIMEOUT_S} s; moving VMs: "
                  f"{fleet.get_status()['moving_vms']}")


run_scenario(run_test, ConnectorFleet)
