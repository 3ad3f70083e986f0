#!/usr/bin/env python3
"""PT5: a new VM must get its own TAP device, not that of a VM removed while overlayd was down.

vm1's device is in its guest's namespace. vm1 is removed while overlayd is stopped. After the start,
a new VM is added with the same network, address and interface name. With --control, overlayd runs
during the removal.
"""

import signal
import time

from device_fleet import (BIN_DIRECTORY, Fleet, SetupError, count_ping_replies, format_vm,
                          run_command, run_in_private_namespaces)


def run_test(is_control):
    def start_restricted_host():
        fleet.start_service("h1", [
            "nsenter", "--net=/run/netns/h1", "setpriv", "--bounding-set=-all,+net_admin,+net_raw",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = Fleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.start_host(2)
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the removal")
    if not is_control:
        fleet.stop_host(1, signal.SIGTERM)
    fleet.run_overlayctl("vm remove vm1")
    if not is_control:
        start_restricted_host()
    fleet.run_overlayctl("wait")
    time.sleep(3)
    path = fleet.directory / "inventory.toml"
    path.write_text(path.read_text().replace('name = "vm1"', 'name = "successor"'))
    fleet.run_overlayctl(f"apply {path} --wait")
    time.sleep(2)
    has_device = "tap1" in run_command("ip link", "h1")
    reply_count = count_ping_replies(2, 1)
    is_bug = not has_device or reply_count != 0
    print(f"{'BUG' if is_bug else 'OK'}: the new VM has a device: {has_device}; the removed VM's "
          f"guest answered {reply_count} of 5 pings; error {fleet.get_status(1).get('error')!r}")
    return int(is_bug)


run_in_private_namespaces(run_test)
