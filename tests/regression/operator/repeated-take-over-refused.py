#!/usr/bin/env python3
"""BK13: the repeated take-over of upgrade step 6 is refused once a remote VM has been removed.

h1 and h2 are adopted under release 0.2.0. vm3 on h2 is removed, and then the fleet is upgraded.
--control keeps vm3. Needs $PREVIOUS_RELEASE.
"""

from adopted_fleet import run_adopt, run_on_host, start_kernel_fleet
from operator_fleet import (
    CURRENT_RELEASE,
    IS_CONTROL,
    PREVIOUS_RELEASE,
    require_condition,
    run_test,
)


def test_repeated_take_over(fleet):
    start_kernel_fleet(fleet, 2, PREVIOUS_RELEASE, host_by_vm={1: 1, 2: 2, 3: 2})
    for index in (1, 2):
        fleet.start_daemon(index, release=PREVIOUS_RELEASE)
        run_adopt(fleet, index, "take-over", release=PREVIOUS_RELEASE)
    if not IS_CONTROL:
        run_on_host(2, "ip link delete vnet3")
        fleet.run_ctl("vm", "remove", "vm3", "--wait")

    fleet.stop_controller()
    fleet.start_controller()
    fleet.ctl_release = CURRENT_RELEASE
    fleet.run_ctl("wait", "--moves")
    fleet.start_daemon(1, "--handover")
    require_condition(lambda: fleet.get_host_status(1)["is_connected"], "h1 has rejoined")
    take_over = run_adopt(fleet, 1, "take-over", check=False)
    hand_back = run_adopt(fleet, 1, "hand-back", check=False)
    print(take_over.stdout, hand_back.stdout)
    return (
        take_over.returncode != 0 or hand_back.returncode != 0,
        f"take-over exited {take_over.returncode} and hand-back exited {hand_back.returncode}",
    )


run_test(test_repeated_take_over)
