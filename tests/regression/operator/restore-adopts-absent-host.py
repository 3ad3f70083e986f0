#!/usr/bin/env python3
"""A handed-back host that is down during a restore adopts itself when it returns, without the
checks of `take-over`, if the file precedes the hand-back.

After the hand-back, h1's bridge gets a gateway address, for which `take-over` would refuse it. With
--control, h1's services run during the restore.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet

GATEWAY_ADDRESS = "10.100.0.254"


def run_test(fleet, is_control):
    first, _ = fleet.create_hosts(2)
    _, guest = map(LinuxGuest, fleet.hosts)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    text = fleet.run_overlayctl("export").stdout
    fleet.run_overlayctl("rollback", "--hand-back")
    first.run_shell(f"ip address add {GATEWAY_ADDRESS}/24 dev br100")
    guest.wait_for_ping(GATEWAY_ADDRESS)

    if not is_control:
        first.stop_agent()
        first.stop_daemon()
    fleet.restore_etcd()
    print(fleet.apply_text(text, "--wait", "--skip-absent").output)
    if not is_control:
        first.start_services()
    is_adopted = poll_until(lambda: first.get_owner() == "overlayd", 10)
    is_reachable = poll_until(lambda: guest.can_ping(GATEWAY_ADDRESS), 5)
    return is_adopted, (f"the owners are {fleet.list_owners()}, and the gateway is "
                        f"{'reachable' if is_reachable else 'cut off'}")


run_scenario(run_test, JoinedFleet)
