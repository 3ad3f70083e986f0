#!/usr/bin/env python3
"""A restore from a snapshot that precedes `rollback --hand-back` adopts the hosts
again, without the checks of `take-over`, although their own tables call them unmanaged.

After the hand-back, h1's bridge gets a gateway address, for which `take-over` would refuse it. The
restore uses `export --stale`, as docs/maintenance.md describes. With --control, the snapshot is
saved after the hand-back.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet

GATEWAY_ADDRESS = "10.100.0.254"


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    _, guest = map(LinuxGuest, fleet.hosts)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    fleet.run_overlayctl("rollback", "--hand-back")
    if is_control:
        fleet.save_backup()
    fleet.wait_for_vm(LinuxGuest(second))
    first.run_shell(f"ip address add {GATEWAY_ADDRESS}/24 dev br100")
    guest.wait_for_ping(GATEWAY_ADDRESS)

    fleet.restore_etcd()
    text = fleet.run_overlayctl("export", "--stale").stdout
    result = fleet.apply_text(text, "--wait", "--skip-absent", check=False)
    print(f"apply: exit status {result.returncode}\n{result.output}")
    time.sleep(8)
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    adopted = [name for name, owner in fleet.list_owners().items() if owner == "overlayd"]
    is_reachable = poll_until(lambda: guest.can_ping(GATEWAY_ADDRESS), 10)
    return bool(adopted), (f"after the restore the adopted hosts are {adopted}, and the gateway is "
                           f"{'reachable' if is_reachable else 'cut off'}")


run_scenario(run_test, JoinedFleet)
