#!/usr/bin/env python3
"""A running overlayd must replace a frozen device keeper, so that the next restart loses nothing.

vm1's device is in its own namespace, which this overlayd may not enter. --control leaves the keeper
running, and it must not be replaced.
"""

import contextlib
import signal
import time

from devices_setup import DeviceFleet, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated, wait_until
from device_keeper import (find_keeper_pid, freeze_process, make_frames, open_frame_socket,
                           receive_frames)


def run_test(is_control):
    def start_restricted_host():
        fleet.get_host("h1").start_command([
            "nsenter", "--net=/run/netns/h1", "setpriv", "--bounding-set=-all,+net_admin,+net_raw",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    def is_replaced():
        return find_keeper_pid("/dev/net/tun") not in (None, pid)

    fleet = DeviceFleet(1, [format_vm(1, 1), format_vm(2, 1)])
    start_restricted_host()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 1)
    wait_until(lambda: find_keeper_pid("/dev/net/tun"), "the keeper has a device")
    pid = find_keeper_pid("/dev/net/tun")
    if is_control:
        time.sleep(5)
    else:
        freeze_process(pid)
        with contextlib.suppress(SetupError):
            wait_until(is_replaced, "the keeper is replaced")
    if is_replaced() == is_control:
        print(f"BUG: the keeper was {'' if is_control else 'not '}replaced")
        return 1
    fleet.get_host(1).get_status()  # It follows the check that stores the devices.
    fleet.get_host(1).stop_daemon(signal.SIGKILL)
    sender, receiver = open_frame_socket(1, "tap1"), open_frame_socket(2)
    frames = make_frames(1, 2)
    for frame in frames:
        sender.send(frame)
    start_restricted_host()
    received = receive_frames(receiver, len(frames))
    print(f"{'OK' if received == frames else 'BUG'}: {len(received)} of {len(frames)} arrived")
    return int(received != frames)


run_isolated(run_test)
