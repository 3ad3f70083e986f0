#!/usr/bin/env python3
"""`overlayd capture` must write or count every frame of its period, also for a slow reader.

vm1 sends 10,000 frames in the first half of a capture of 6 s. The reader of the capture's pipe
starts only after 7 s, as a pager or a stalled ssh connection does. --control reads at once.
"""

import re
import subprocess
import threading
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated

FRAME_COUNT = 10000
CAPTURE_DURATION_S = 6
PCAP_HEADER_SIZE = 24


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    driver = connect_driver(fleet.get_socket_path(1, 1))
    capture = subprocess.Popen(
        [BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml", "capture",
         "vm1", "--seconds", str(CAPTURE_DURATION_S)],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    capture.stdout.read(PCAP_HEADER_SIZE)
    start_time = time.monotonic()
    threading.Timer(0 if is_control else CAPTURE_DURATION_S + 1, capture.stdout.read).start()
    frame = bytes.fromhex("02000000000202000000000188b6").ljust(1000, b"x")
    for index in range(FRAME_COUNT):
        driver.send_frame(frame)
        if index % 100 == 0:
            time.sleep(0.01)
    if time.monotonic() - start_time > CAPTURE_DURATION_S - 1:
        raise SetupError("the frames were not sent within the capture's period")
    summary = capture.stderr.read().decode().strip()
    match = re.search(r"(\d+) frames captured, (\d+) missed", summary)
    if capture.wait() != 0 or not match:
        raise SetupError(f"the capture failed: {summary}")
    is_bug = int(match[1]) + int(match[2]) != FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: vm1 sent {FRAME_COUNT} frames; capture says: {summary}")
    return int(is_bug)


run_isolated(run_test)
