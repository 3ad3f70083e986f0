#!/usr/bin/env python3
"""`apply` of an unedited export adds a reported network again whose last VM has left
meanwhile. The empty network stays for good, and `network add` is refused for its VNI.

With --control, the file is exported after the network has gone.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    LinuxGuest(second)
    guest = LinuxGuest(first, vni=7)
    fleet.join_hosts()
    text = fleet.run_overlayctl("export").stdout
    guest.delete_guest()

    def has_network():
        return any(network["vni"] == 7 for network in fleet.read_inventory()["network"])

    wait_until(lambda: not has_network(), "the reported network is removed")
    time.sleep(3)
    if is_control:
        text = fleet.run_overlayctl("export").stdout
    print(fleet.apply_text(text, "--wait", check=False).output)
    is_removed = poll_until(lambda: not has_network(), 15)
    result = fleet.run_overlayctl("network", "add", "shop", "--vni=7", "--wait", check=False)
    print(result.output)
    return not is_removed, (f"the empty network is {'absent' if is_removed else 'back'}, and "
                            f"`network add` for its VNI exited {result.returncode}")


run_scenario(run_test, JoinedFleet)
