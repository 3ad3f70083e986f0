#!/usr/bin/env python3
"""The BPF program that divides the receive queue must drop nothing for the previous release.

That release inherits the program in a handover, and does not tell it what has been read. h2 gets
more than a network's share after each handover, on both kinds of uplink. It has only the service's
capabilities. --control hands over only to this release.
"""

import os
import signal

from devices_setup import DeviceFleet, format_vm
from harness import BIN_DIRECTORY, run_isolated
from device_keeper import make_frames, open_frame_socket, receive_frames

CAPABILITIES = {"udp": "+bpf,+net_admin,+net_raw",
                "af-xdp": "+bpf,+net_admin,+net_raw,+ipc_lock,+perfmon"}
BATCH_COUNTS = {"udp": 150, "af-xdp": 15}
BATCH_SIZE = 400


def run_test(is_control):
    def start_receiver(program, *arguments):
        fleet.get_host("h2").start_command([
            "nsenter", "--net=/run/netns/h2", "setpriv",
            f"--bounding-set=-all,{CAPABILITIES[uplink_type]}", program,
            "--config", fleet.directory / "h2/overlayd.toml", *arguments])

    current = BIN_DIRECTORY / "overlayd"
    previous = current if is_control else f"{os.environ['PREVIOUS_RELEASE']}/overlayd"
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.start_hosts()
    for number in (1, 2):
        fleet.attach_guest(number, number)
    sender, receiver = open_frame_socket(1), open_frame_socket(2)
    frames = [frame.ljust(1400, b"x") for frame in make_frames(1, 2, BATCH_SIZE)]
    for uplink_type, batch_count in BATCH_COUNTS.items():
        fleet.get_host(2).stop_daemon(signal.SIGTERM)
        fleet.get_host(2).configure_uplink(uplink_type)
        start_receiver(current)
        for program in (previous, current):
            process = fleet.get_host("h2").daemon
            start_receiver(program, "--handover")
            process.wait()
            for index in range(batch_count):
                for frame in frames:
                    sender.send(frame)
                if receive_frames(receiver, len(frames)) != frames:
                    print(f"BUG: {program} lost frames of batch {index} with {uplink_type}")
                    return 1
    if "needs CAP_BPF" in fleet.get_host("h2").read_log():
        print("BUG: the service's capabilities do not suffice for the socket filter")
        return 1
    print("OK: every frame arrived")
    return 0


run_isolated(run_test)
