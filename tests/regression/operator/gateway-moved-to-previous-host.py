#!/usr/bin/env python3
"""CL6: a gateway, or a VM with extra_macs, must not be placed silently on a 0.2.0 host.

h3 runs $PREVIOUS_RELEASE and has no VM of the network. vm1 has a further address, and is then moved
to h3 with --cold. --control runs the current release on h3.
"""
import time

from operator_fleet import CURRENT_RELEASE, IS_CONTROL, PREVIOUS_RELEASE, run_test

EXTRA_MAC = "00:00:5e:00:01:01"


def test_cold_move(fleet):
    fleet.start_fleet(3)
    fleet.run_ctl("vm", "remove", "vm3", "--wait")
    fleet.stop_daemon(3)
    fleet.start_daemon(3, release=CURRENT_RELEASE if IS_CONTROL else PREVIOUS_RELEASE)
    fleet.run_ctl("wait", "--connected")
    time.sleep(1)
    fleet.run_ctl("vm", "set", "vm1", "--extra-macs", EXTRA_MAC, "--gateway", "true", "--wait")
    move = fleet.run_ctl("vm", "move", "vm1", "h3", "--cold", "--wait", "--timeout", "10",
                         check=False)
    repeat = fleet.run_ctl("vm", "set", "vm2", "--extra-macs", EXTRA_MAC, "--dry-run", check=False)
    return move.returncode == 0 and repeat.returncode == 3, (
        f"vm move exited {move.returncode} with {move.stdout.strip()!r}; the same setting for vm2 "
        f"then exits {repeat.returncode} with {repeat.stdout.strip()!r}"
    )


run_test(test_cold_move)
