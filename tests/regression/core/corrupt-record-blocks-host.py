#!/usr/bin/env python3
"""A damaged RUNTIME/record must be discarded, as a damaged state file is.

h1 crashes, and one bit of the newest fence time in its record is inverted. After h1's restart its
peer h2 reboots, and must be able to send to h1 again. --control leaves the record intact.
"""
import re
import struct
import time

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario

# Field 2 of paths.InboundEntry, fenced_at, with its 8 bytes of value.
FENCED_AT_PATTERN = re.compile(rb"\x11(?=(.{8}))", re.DOTALL)
MAX_FENCE_AGE_NS = 60 * 10**9
INVERTED_BIT = 56


def measure_stream(source, destination, duration):
    stream = UdpFrameStream(source, destination)
    time.sleep(duration)
    return stream.finish_stream(1)


def invert_fence_time_bit(path):
    record = bytearray(path.read_bytes())
    offsets = [match.start(1) for match in FENCED_AT_PATTERN.finditer(bytes(record))
               if 0 < time.monotonic_ns() - struct.unpack("<q", match[1])[0] < MAX_FENCE_AGE_NS]
    if not offsets:
        raise SetupError(f"{path} has no recent fence time")
    record[offsets[-1] + INVERTED_BIT // 8] ^= 1 << INVERTED_BIT % 8
    path.write_bytes(record)


def test_corrupt_record(fleet, is_control):
    receiver, sender = fleet.add_next_host(), fleet.add_next_host()
    destination, source = fleet.add_vm(receiver), fleet.add_vm(sender)
    fleet.start_fleet("switched")
    measure_stream(source, destination, 0.3)
    sender.cut_power()
    sender.start_daemon()
    if measure_stream(source, destination, 0.3)["lost"]:
        raise SetupError("frames were lost with an intact record")
    receiver.kill_daemon()
    if not is_control:
        invert_fence_time_bit(receiver.runtime_directory / "record")
    receiver.start_daemon()
    sender.cut_power()
    sender.start_daemon()
    result = measure_stream(source, destination, 10)
    errors = [host.get_status()["error"] for host in fleet.hosts]
    summary = fleet.run_overlayctl("status").stdout.splitlines()[-1]
    return bool(result["lost"]), f"{result}, errors {errors}, status ends with {summary!r}"


run_scenario(test_corrupt_record, CoreFleet)
