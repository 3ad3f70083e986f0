#!/usr/bin/env python3
"""A kept vhost-user session must end if it is outdated, or if its VM has gone.

The cases are a request after the checkpoint, a removal, and a change of network while overlayd is
down. The keeper is frozen at the removal. --control makes no change, and the session must last.
"""

import select
import signal
import struct

from devices_setup import DeviceFleet, format_vm
from harness import format_mac, run_isolated
from harness.vhost_user import TRANSMIT_QUEUE
from device_keeper import (connect_guest, find_keeper_pid, freeze_process, send_request,
                           wait_for_checkpoint)

GET_VRING_BASE = 11


def run_test(is_control):
    def add_vm(network):
        fleet.run_overlayctl_line(f"vm add vm1 --host h1 --network {network} --mac {format_mac(1)}")

    def stop_ring_and_crash():
        # A stopped ring gets no further checkpoint.
        if not is_control:
            send_request(driver, GET_VRING_BASE, struct.pack("<II", TRANSMIT_QUEUE, 0))
        fleet.get_host(1).stop_daemon(signal.SIGKILL)
        fleet.get_host(1).start_daemon()

    def change_network_while_down():
        fleet.get_host(1).stop_daemon(signal.SIGKILL)
        if not is_control:
            fleet.run_overlayctl_line("vm remove vm1")
            add_vm("b")
        fleet.get_host(1).start_daemon()

    def remove_vm():
        if not is_control:
            freeze_process(find_keeper_pid("memfd:guest"))
            fleet.run_overlayctl_line("vm remove vm1")

    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user")])
    fleet.start_hosts()
    for change in (stop_ring_and_crash, remove_vm, change_network_while_down):
        driver = connect_guest(fleet)
        wait_for_checkpoint(fleet)
        change()
        is_closed = bool(select.select([driver.connection], [], [], 1)[0])
        if is_closed == is_control:
            print(f"BUG: the connection is {'closed' if is_closed else 'open'}: {change.__name__}")
            return 1
        driver.connection.close()
        if change is remove_vm and not is_control:
            add_vm("a")
            fleet.run_overlayctl_line("wait")
    print("OK: each session ended exactly if it had to")
    return 0


run_isolated(run_test)
