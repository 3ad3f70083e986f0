#!/usr/bin/env python3
"""BK13, AD4: upgrade step 6 exits 0 and cuts off the VMs whose network has no VXLAN device.

Release 0.2.0 sets an adopted host's VXLAN devices down and does not use them. The operator
deletes the device after finalize, and later upgrades. --control keeps the device. Needs
$PREVIOUS_RELEASE. --port-off-bridge and --bridge-down are two other states in which release
0.2.0 forwards.
"""
import sys
import time

from adopted_fleet import get_guest, run_adopt, run_on_host, start_kernel_fleet
from operator_fleet import (
    CURRENT_RELEASE,
    IS_CONTROL,
    PREVIOUS_RELEASE,
    SetupError,
    Stream,
    require_condition,
    run_test,
)


def measure_traffic(seconds):
    streams = [Stream(get_guest(1), get_guest(2)), Stream(get_guest(2), get_guest(1))]
    time.sleep(seconds)
    results = [stream.finish_stream(3) for stream in streams]
    return sum(result["lost"] for result in results), sum(result["sent"] for result in results)


def test_upgrade_without_device(fleet):
    start_kernel_fleet(fleet, 2, PREVIOUS_RELEASE)
    for index in (1, 2):
        fleet.start_daemon(index, release=PREVIOUS_RELEASE)
        run_adopt(fleet, index, "take-over", release=PREVIOUS_RELEASE)
    fleet.run_ctl("stage", "contracted", "--all", "--wait")
    fleet.run_ctl("finalize", "--wait")
    if "--port-off-bridge" in sys.argv:
        run_on_host(1, "ip link set vnet1 nomaster")
    elif "--bridge-down" in sys.argv:
        run_on_host(1, "ip link set br7 down")
    elif not IS_CONTROL:
        run_on_host(1, "ip link delete vxlan7")

    fleet.stop_controller()
    fleet.start_controller()
    fleet.ctl_release = CURRENT_RELEASE
    fleet.run_ctl("wait", "--moves")
    fleet.start_daemon(1, "--handover")
    require_condition(lambda: fleet.get_host_status(1)["is_connected"], "h1 has rejoined")
    if measure_traffic(1)[0] != 0:
        raise SetupError("frames were lost before the repeated take-over")

    result = run_adopt(fleet, 1, "take-over", check=False)
    lost_count, sent_count = measure_traffic(10)
    print(result.stdout)
    return lost_count > 0, (
        f"take-over exited {result.returncode}; afterwards {lost_count} of {sent_count} frames "
        f"were lost; error of h1: {fleet.get_host_status(1)['error']!r}"
    )


run_test(test_upgrade_without_device)
