#!/usr/bin/env python3
"""The session of a vhost-user guest that negotiates as QEMU does must survive a restart.

vm1 sends to vm2 while overlayd is down, and in one round stops and restarts its transmit ring
meanwhile. Each round follows a handover. --control replaces each restart with a handover.
"""

import os
import signal
import struct

from devices_setup import DeviceFleet, format_vm
from harness import run_isolated, wait_until
from harness.vhost_user import TRANSMIT_QUEUE, Request
from device_keeper import (connect_guest, make_frames, open_frame_socket, receive_frames,
                           send_request, wait_for_checkpoint)


def restart_ring(driver):
    """Returns the position at which the transmit ring was stopped."""
    reply = send_request(driver, Request.GET_VRING_BASE, struct.pack("<II", TRANSMIT_QUEUE, 0))
    driver.kicks[TRANSMIT_QUEUE] = os.eventfd(0)
    driver.send_request(Request.SET_VRING_KICK, struct.pack("<Q", TRANSMIT_QUEUE),
                        [driver.kicks[TRANSMIT_QUEUE]])
    return reply and struct.unpack("<II", reply)[1]


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user"), format_vm(2, 1)])
    fleet.start_hosts()
    fleet.attach_guest(2, 1)
    connection = open_frame_socket(2)
    driver = connect_guest(fleet)
    sent_count = 0
    for signal_number, restarts_ring in ((signal.SIGKILL, False), (signal.SIGTERM, False),
                                         (signal.SIGKILL, True)):
        wait_for_checkpoint(fleet)
        fleet.get_host(1).hand_over()
        wait_for_checkpoint(fleet)
        if not is_control:
            fleet.get_host(1).stop_daemon(signal_number)
        if restarts_ring and (position := restart_ring(driver)) != sent_count:
            print(f"BUG: the ring stopped at {position}, expected {sent_count}")
            return 1
        frames = make_frames(1, 2)
        for frame in frames:
            driver.send_frame(frame)
        sent_count += len(frames)
        host = fleet.get_host(1)
        (host.hand_over if is_control else host.start_daemon)()
        if receive_frames(connection, len(frames)) != frames or not send_request(driver):
            print(f"BUG: frames or the connection were lost after {signal_number.name}")
            return 1
    [frame] = make_frames(2, 1, 1)
    connection.send(frame)
    wait_until(lambda: frame in driver.receive_frames(), "vm1 receives a frame")
    print(f"OK: the session and its {sent_count} frames survived")
    return 0


run_isolated(run_test)
