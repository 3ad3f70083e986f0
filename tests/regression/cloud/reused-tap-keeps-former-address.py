#!/usr/bin/env python3
"""The next guest of a persistent TAP device is never reported if it has another address.

A hypervisor that tells the agent nothing gives a TAP device of its pool to a new guest directly
after the previous one has exited. With --control, the device stays closed until 2 s after overlayd
has removed the first VM. With --controller-down, it stays closed for 2 s while no controller runs.
"""

import fcntl
import os
import struct
import sys
import time

from cloud_setup import (CloudFleet, create_reporting_hosts, find_vm, get_host_status, require,
                         wait_for_vm)
from harness import (IFF_TAP_NO_PI, TUNSETIFF, Layout, TapGuest, count_delivered, poll_until,
                     run_scenario, wait_until)

TUNSETPERSIST = 0x400454CB
NEW_MAC = "52:54:00:00:00:99"
TIMEOUT_S = 30


def run_test(fleet, is_control):
    is_controller_down = "--controller-down" in sys.argv
    h1, h2 = create_reporting_hosts(fleet, 2, Layout(has_libvirt_addresses=False))
    fleet.adopt_hosts()
    guest, peer = TapGuest(h1), TapGuest(h2)
    fcntl.ioctl(guest.descriptor, TUNSETPERSIST, 1)
    for running in (guest, peer):
        running.announce_address()
        wait_for_vm(running)
    require(poll_until(lambda: count_delivered(guest, peer, 1), 10),
            "the first guest has a network")

    with h1.enter_namespace():
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    if is_controller_down:
        fleet.controller.kill()
    guest.stop_guest()
    if is_control:
        wait_until(lambda: not find_vm(fleet, guest.mac), "the first VM is removed")
        wait_until(lambda: not h1.get_status()["ports"], "overlayd has removed the first VM's port")
        time.sleep(2)
    elif is_controller_down:
        time.sleep(2)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", guest.port.encode(), IFF_TAP_NO_PI))
    old_mac, guest.mac, guest.descriptor = guest.mac, NEW_MAC, descriptor
    if is_controller_down:
        fleet.start_controller()
    if poll_until(lambda: count_delivered(guest, peer, 1), TIMEOUT_S):
        return False, "the second guest reaches its peer"
    return True, (f"the second guest has no network after {TIMEOUT_S} s; the inventory still has "
                  f"{find_vm(fleet, old_mac).get('name')}; h1's error: "
                  f"'{get_host_status(h1)['error']}'; its drops: {h1.get_drops()}")


run_scenario(run_test, CloudFleet)
