#!/usr/bin/env python3
"""The connection of a vhost-user guest that negotiates as QEMU does must survive a crash.

vm1's frames for vm2 wait in its ring while h1's overlayd is down, also after a handover. The
connection must end if the checkpoint is older than a request, or if no overlayd starts.
--control replaces each crash with a handover.
"""

import contextlib
import glob
import os
import re
import select
import signal
import socket
import struct
from pathlib import Path

from device_fleet import (Fleet, format_vm, get_vm_mac, open_socket, run_in_private_namespaces,
                          wait_until)
from virtio_driver import GET_FEATURES, VirtioDriver

SET_PROTOCOL_FEATURES, PROTOCOL_FEATURE_RARP = 16, 1 << 2
ETHER_TYPE = 0x88B5
FRAME_COUNT = 100


def list_keeper_ids():
    return [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/stat")
            if re.search(r"\(overlay-devices\) [^Z]", read_if_present(Path.read_text, path))]


def read_if_present(read_function, path):
    try:
        return read_function(path)
    except OSError:
        return ""


def has_checkpoint():
    return any("memfd:guest" in read_if_present(os.readlink, path) for keeper_id in
               list_keeper_ids() for path in glob.glob(f"/proc/{keeper_id}/fd/*"))


def wait_for_current_checkpoint(fleet):
    # After these round trips, the keeper has received and closed any obsolete one.
    fleet.get_status(1)
    for _ in range(2):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as keeper:
            with contextlib.suppress(OSError):
                keeper.connect(f"{fleet.directory}/h1/run/devices.sock")
                keeper.send(b"?")
                keeper.recv(1)
    wait_until(has_checkpoint, "the keeper has a checkpoint")


def send_request(driver):
    driver.connection.send(struct.pack("<III", GET_FEATURES, 1, 0))
    driver.connection.recv(20, socket.MSG_WAITALL)


def connect_guest(fleet):
    driver = VirtioDriver(fleet.get_socket_path(1, 1))
    driver.connection.send(struct.pack("<IIIQ", SET_PROTOCOL_FEATURES, 1, 8, PROTOCOL_FEATURE_RARP))
    return driver


def is_readable(driver, timeout_s):
    return bool(select.select([driver.connection], [], [], timeout_s)[0])


def run_test(is_control):
    fleet = Fleet(1, [format_vm(1, 1, port="vhost-user"), format_vm(2, 1)])
    fleet.start_hosts()
    fleet.attach_guest(2, 1)
    receiver = open_socket("vm2", socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETHER_TYPE))
    receiver.settimeout(10)
    header = bytes.fromhex(f"{get_vm_mac(2)}{get_vm_mac(1)}{ETHER_TYPE:x}".replace(":", ""))
    frames = [header + bytes([index]) * 50 for index in range(FRAME_COUNT)]
    driver = connect_guest(fleet)
    wait_until(has_checkpoint, "the keeper has the first checkpoint")
    fleet.hand_over_host(1)
    for _ in range(2):
        send_request(driver)
        wait_for_current_checkpoint(fleet)
        if not is_control:
            fleet.stop_host(1, signal.SIGKILL)
        for frame in frames:
            driver.send_frame(frame)
        (fleet.hand_over_host if is_control else fleet.start_host)(1)
        if is_readable(driver, 0):
            print("BUG: the guest lost its connection")
            return 1
        if [receiver.recv(2048) for _ in frames] != frames:
            print("BUG: vm2 got other frames than vm1 sent")
            return 1
    if is_control:
        print("OK: the connection survives handovers")
        return 0

    wait_for_current_checkpoint(fleet)
    fleet.stop_host(1, signal.SIGKILL)
    if not is_readable(driver, 10):
        print("BUG: the connection stays open without overlayd")
        return 1

    wait_until(lambda: not list_keeper_ids(), "the keeper has ended")
    fleet.start_host(1)
    driver = connect_guest(fleet)
    wait_until(has_checkpoint, "the keeper has a checkpoint")
    # An incomplete request is part of the session, which only a later checkpoint has.
    request = struct.pack("<III", GET_FEATURES, 1, 0)
    driver.connection.send(request + request[:6])
    driver.connection.recv(20, socket.MSG_WAITALL)
    fleet.get_status(1)
    fleet.stop_host(1, signal.SIGKILL)
    fleet.start_host(1)
    with contextlib.suppress(OSError):
        driver.connection.send(request[6:])
    if not is_readable(driver, 10):
        print("BUG: the session continues from an obsolete checkpoint")
        return 1
    print("OK: the connection survives a crash, and ends with its checkpoint")
    return 0


run_in_private_namespaces(run_test)
