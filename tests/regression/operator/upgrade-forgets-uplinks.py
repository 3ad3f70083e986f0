#!/usr/bin/env python3
"""BK13, AD1: upgrade step 6 forgets the `--uplink` of an adoption under 0.2.0, and all inbound
frames are lost.

h1 has its address on a device without ports, as in a routed underlay, and was adopted with
`--uplink eth0`. --control passes that option to the repeated take-over too. Needs
$PREVIOUS_RELEASE.
"""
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

UPLINK_OPTION = ("--uplink", "eth0")


def measure_traffic(seconds):
    stream = Stream(get_guest(2), get_guest(1))
    time.sleep(seconds)
    return stream.finish_stream(3)


def test_forgotten_uplinks(fleet):
    start_kernel_fleet(fleet, 2, PREVIOUS_RELEASE)
    run_on_host(
        1,
        """
        ip link add vtep mtu 1600 up type bridge
        ip address delete 10.77.0.1/24 dev eth0
        ip address add 10.77.0.101/24 dev eth0
        ip address add 10.77.0.1/32 dev vtep""",
    )
    for index in (1, 2):
        fleet.start_daemon(index, release=PREVIOUS_RELEASE)
        run_adopt(fleet, index, "take-over", *UPLINK_OPTION, release=PREVIOUS_RELEASE)

    fleet.stop_controller()
    fleet.start_controller()
    fleet.ctl_release = CURRENT_RELEASE
    fleet.run_ctl("wait", "--moves")
    fleet.start_daemon(1, "--handover")
    require_condition(lambda: fleet.get_host_status(1)["is_connected"], "h1 has rejoined")
    if measure_traffic(1)["lost"] != 0:
        raise SetupError("frames were lost before the repeated take-over")

    result = run_adopt(fleet, 1, "take-over", *(UPLINK_OPTION if IS_CONTROL else ()), check=False)
    counts = measure_traffic(15)
    print(result.stdout)
    return counts["lost"] > 0, (
        f"take-over exited {result.returncode}; afterwards {counts['lost']} of {counts['sent']} "
        f"frames toward h1 were lost; error of h1: {fleet.get_host_status(1)['error']!r}"
    )


run_test(test_forgotten_uplinks)
