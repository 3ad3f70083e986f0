#!/usr/bin/env python3
"""Restarts between this release and the previous one must lose no frame of a TAP port.

Each starts beside the other's device keeper, and this release must replace the previous one's.
--control restarts only this release.
"""

import contextlib
import os
import select
import signal

from devices_setup import DeviceFleet, format_vm
from harness import BIN_DIRECTORY, run_isolated, wait_until
from device_keeper import (connect_guest, find_keeper_pid, make_frames, open_frame_socket,
                           receive_frames, wait_for_checkpoint)


def run_test(is_control):
    def restart_host(program):
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
        frames = make_frames(2, 3)
        for frame in frames:
            sender.send(frame)
        fleet.get_host(1).start_daemon(build=program)
        return receive_frames(receiver, len(frames)) == frames

    def has_current_keeper():
        pid = find_keeper_pid("/dev/net/tun")
        # The previous keeper can exit between the two calls.
        with contextlib.suppress(FileNotFoundError):
            return pid and os.path.samefile(f"/proc/{pid}/exe", BIN_DIRECTORY / "overlayd")

    previous = ("overlayd" if is_control else
                os.path.abspath(f"{os.environ['PREVIOUS_RELEASE']}/overlayd"))
    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user"), format_vm(2, 1), format_vm(3, 1)])
    fleet.get_host(1).start_daemon(build=previous)
    for number in (2, 3):
        fleet.attach_guest(number, 1)
    sender, receiver = open_frame_socket(2), open_frame_socket(3)
    if not restart_host("overlayd"):
        print("BUG: the upgrade lost frames")
        return 1
    wait_until(has_current_keeper, "the keeper is of this release")
    driver = connect_guest(fleet)
    wait_for_checkpoint(fleet)
    if not restart_host(previous):
        print("BUG: the downgrade lost frames")
        return 1
    if not is_control and not select.select([driver.connection], [], [], 1)[0]:
        print("BUG: the keeper holds a session that the previous release does not continue")
        return 1
    print("OK: no frame was lost")
    return 0


run_isolated(run_test)
