#!/usr/bin/env python3
"""PT5: a new VM must get its own TAP device, not that of a VM removed while overlayd was down.

vm1's device is in its guest's namespace. vm1 is removed while overlayd is stopped. After the start,
a new VM is added with the same network, address and interface name. With --control, overlayd runs
during the removal.
"""

import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated, run_shell


def run_test(is_control):
    def start_restricted_host():
        fleet.get_host("h1").start_command([
            "nsenter", "--net=/run/netns/h1", "setpriv", "--bounding-set=-all,+net_admin,+net_raw",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the removal")
    if not is_control:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.run_overlayctl_line("vm remove vm1")
    if not is_control:
        start_restricted_host()
    fleet.run_overlayctl_line("wait")
    time.sleep(3)
    path = fleet.inventory_path
    path.write_text(path.read_text().replace('name = "vm1"', 'name = "successor"'))
    fleet.run_overlayctl_line(f"apply {path} --wait")
    time.sleep(2)
    has_device = "tap1" in run_shell("ip link", "h1")
    reply_count = count_ping_replies(2, 1)
    is_bug = not has_device or reply_count != 0
    print(f"{'BUG' if is_bug else 'OK'}: the new VM has a device: {has_device}; the removed VM's "
          f"guest answered {reply_count} of 5 pings; "
          f"error {fleet.get_host(1).get_status().get('error')!r}")
    return int(is_bug)


run_isolated(run_test)
