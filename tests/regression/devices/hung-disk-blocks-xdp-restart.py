#!/usr/bin/env python3
"""An AF_XDP host must start again after a crash while its state disk hangs, as a UDP host does.

h1's state file system is frozen, and a stage change starts a save. overlayd is then killed and
started again. --control uses the UDP uplink.
"""

import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)], "udp" if is_control else "af-xdp")
    image_path, state_directory = fleet.directory / "disk", fleet.directory / "h1/state"
    run_shell(
        f"truncate -s 16M {image_path}; mkfs.ext4 -q {image_path}; "
        f"mount -o loop {image_path} {state_directory}"
    )
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    fleet.run_overlayctl_line("wait")
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    run_shell(f"fsfreeze --freeze {state_directory}")
    try:
        fleet.run_overlayctl_line("stage expanded --all")
        time.sleep(1)
        # The process cannot be reaped before the disk answers.
        fleet.get_host("h1").daemon.kill()
        time.sleep(2)
        try:
            fleet.get_host(1).start_daemon()
        except SetupError:
            print(
                f"BUG: overlayd does not start: {fleet.get_host('h1').read_log().splitlines()[-1]}"
            )
            return 1
        reply_count = count_ping_replies(1, 2)
    finally:
        run_shell(f"fsfreeze --unfreeze {state_directory}")
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} ping replies after the restart")
    return int(reply_count == 0)


run_isolated(run_test)
