#!/usr/bin/env python3
"""A guest that restarts on its old host during an armed move gets no frame until it has sent one.

Its TAP device is persistent. With --control, no move is armed.
"""

import fcntl
import os
import struct
import subprocess
import time

from cloud_setup import CloudFleet
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_for_delivery
from harness.guest import IFF_TAP_NO_PI, TUNSETIFF

TUNSETPERSIST = 0x400454CB
# overlayd releases the device of an exited hypervisor within 2 s.
DOWNTIME_S = 3


def restart_hypervisor(guest):
    fcntl.ioctl(guest.descriptor, TUNSETPERSIST, 1)
    guest.stop_guest()
    time.sleep(DOWNTIME_S)
    with guest.host.enter_namespace():
        guest.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(guest.descriptor, TUNSETIFF,
                struct.pack("16sH22x", guest.port.encode(), IFF_TAP_NO_PI))
    guest.host.start_process("hypervisor", "cat", stdin=subprocess.PIPE,
                             pass_fds=[guest.descriptor])


def run_test(fleet, is_control):
    guest, _, peer = map(TapGuest, fleet.create_hosts(3))
    fleet.apply_inventory()
    fleet.adopt_hosts()
    if not is_control:
        fleet.run_overlayctl("vm", "move", guest.name, "h2", "--wait")
    wait_for_delivery(peer, guest)
    restart_hypervisor(guest)
    if poll_until(lambda: count_delivered(peer, guest, 1), 20):
        return False, "the restarted guest gets its frames"
    return True, "the restarted guest has got no frame for 20 s"


run_scenario(run_test, CloudFleet)
