"""Observes the device keepers, and connects guests whose sessions they keep."""

import contextlib
import ctypes
import os
import socket
import struct
from pathlib import Path

from devices_setup import connect_driver
from harness import SetupError, format_mac, open_socket, wait_until
from harness.vhost_user import Request

SET_PROTOCOL_FEATURES, PROTOCOL_FEATURE_RARP = 16, 1 << 2
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
ETHER_TYPE = 0x88B5
REPLY_SIZE = 20
LIBC = ctypes.CDLL(None, use_errno=True)


def find_keeper_pid(file_name):
    """Returns a keeper that has such a file open. The fleet has its own PID namespace."""
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text() == "overlay-devices\n" and any(
                    file_name in os.readlink(link) for link in path.parent.glob("fd/*")):
                return int(path.parent.name)
    return None


def freeze_process(pid):
    """SIGCONT does not end a ptrace stop."""
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if LIBC.ptrace(request, pid, None, None) != 0:
            raise SetupError(f"ptrace of process {pid}: {os.strerror(ctypes.get_errno())}")
    os.waitpid(pid, 0)


def send_request(driver, request=Request.GET_FEATURES, payload=b""):
    """Returns the reply's payload, or None if the connection is closed."""
    with contextlib.suppress(ConnectionError):
        driver.connection.send(struct.pack("<III", request, 1, len(payload)) + payload)
        return driver.connection.recv(REPLY_SIZE)[12:] or None
    return None


def connect_guest(fleet):
    """Connects vm1 on h1, and negotiates as QEMU does."""
    driver = connect_driver(fleet.get_socket_path(1, 1))
    driver.connection.settimeout(10)
    driver.connection.send(struct.pack("<IIIQ", SET_PROTOCOL_FEATURES, 1, 8, PROTOCOL_FEATURE_RARP))
    send_request(driver)
    return driver


def wait_for_checkpoint(fleet):
    """Returns once h1's keeper has a checkpoint that follows the last answered request."""
    fleet.get_host(1).get_status()
    # After these round trips, the keeper has received and closed any obsolete one.
    for _ in range(3):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as keeper:
            with contextlib.suppress(OSError):
                keeper.connect(f"{fleet.directory}/h1/run/devices.sock")
                keeper.send(b"!")
                keeper.recv(1)
    wait_until(lambda: find_keeper_pid("memfd:guest"), "the keeper has a checkpoint")


def make_frames(source_number, destination_number, count=100):
    header = f"{format_mac(destination_number)}{format_mac(source_number)}{ETHER_TYPE:x}"
    return [bytes.fromhex(header.replace(":", "")) + os.urandom(50) for _ in range(count)]


def open_frame_socket(vm_number, device="eth0"):
    connection = open_socket(f"vm{vm_number}", socket.AF_PACKET, socket.SOCK_RAW, 0)
    connection.bind((device, ETHER_TYPE))
    connection.settimeout(5)
    return connection


def receive_frames(connection, max_count):
    frames = []
    with contextlib.suppress(TimeoutError):
        while len(frames) < max_count:
            frames.append(connection.recv(2048))
    return frames
