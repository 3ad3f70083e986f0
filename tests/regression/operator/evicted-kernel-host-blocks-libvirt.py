#!/usr/bin/env python3
"""A host that has joined, but was never adopted, is removed from the inventory. After its next
boot overlayd never reports ready, although the kernel has the traffic. The drop-in that `join`
installs orders libvirt after that report, so no domain starts.

The script reads the ordering from the drop-in. It does not use systemd in QEMU, because overlayd
gets ready if the controller's refusal takes over 500 ms, as it often does on an emulated CPU.
With --control, the host stays in the inventory.
"""

import re
import shutil
from pathlib import Path

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet

DROP_IN_PATH = Path(__file__).resolve().parents[3] / "packaging/examples/adoption.conf"


def run_test(fleet, is_control):
    host, _ = fleet.create_hosts(2)
    LinuxGuest(host)
    fleet.join_hosts()
    host.stop_daemon()
    host.stop_agent()
    if not is_control:
        fleet.run_overlayctl("evict", host.name)
    shutil.rmtree(host.runtime_directory)
    host.start_daemon(waits=False)
    is_ready = bool(poll_until(host.is_live, 15))
    print(host.read_log().splitlines()[-1])
    does_libvirt_wait = bool(re.search(r"^Before=.*libvirtd", DROP_IN_PATH.read_text(), re.M))
    return does_libvirt_wait and not is_ready, (
        f"the owner is {host.get_owner()}; overlayd is ready: {is_ready}; "
        f"libvirt is ordered after it: {does_libvirt_wait}")


run_scenario(run_test, JoinedFleet)
