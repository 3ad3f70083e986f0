"""Guests on TAP devices that exchange numbered frames while one of them migrates.

It runs inside the lab. Each line of standard input is a command, answered by one line of JSON:
`start NAME HOST MAC`, `prepare HOST`, `send`, `migrate`, `exchange` and `finish`.
`add_address NAME MAC` gives a guest a further address, from which it sends in every round, or
only once if `once` follows.
The first guest migrates. Unlike QEMU's, this hypervisor loses no frame of its own.
"""

import collections
import ctypes
import fcntl
import json
import os
import select
import struct
import subprocess
import sys
import time
from dataclasses import dataclass, field

TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002
ETHER_TYPE = b"\x88\xb6"
BROADCAST = b"\xff" * 6
SEND_INTERVAL_S = 0.001
DOWNTIME_ROUND_COUNT = 100
# Long enough for the pairs on the new host to return to their bridge.
ROUND_COUNT_AFTER_ARRIVAL = 1500
DELIVERY_TIMEOUT_S = 10


@dataclass
class Guest:
    name: str
    mac: bytes
    tap: int | None
    further_macs: list[bytes] = field(default_factory=list)
    further_sources: list[bytes] = field(default_factory=list)


def name_flow(frame: bytes, sender: Guest, receiver: Guest) -> str:
    return f"{sender.name} ({frame[6:12].hex(':')}) to {receiver.name} ({frame[:6].hex(':')})"


def create_tap(host: str, mac: bytes, holders: dict[int, subprocess.Popen[bytes]]) -> int:
    with open(f"/run/netns/{host}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"vnet%d", IFF_TAP_NO_PI))
    subprocess.run(["ip", "link", "set", request[:16].rstrip(b"\0").decode(),
                    "address", (b"\xfe" + mac[1:]).hex(":"), "master", "br7", "up"], check=True)
    # overlayd looks for the descriptor among the processes of its own network namespace.
    holders[tap] = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[tap])
    return tap


class Hypervisor:
    def __init__(self) -> None:
        self._guests: dict[bytes, Guest] = {}
        self._next_tap: int | None = None
        self._holders: dict[int, subprocess.Popen[bytes]] = {}
        self._round_index = 0
        self._sent: dict[str, list[int]] = collections.defaultdict(list)
        self._received: dict[str, list[int]] = collections.defaultdict(list)
        self.is_sending = False

    def run_command(self, command: str, *arguments: str) -> object:
        if command == "start":
            mac = bytes.fromhex(arguments[2].replace(":", ""))
            tap = create_tap(arguments[1], mac, self._holders)
            self._guests[mac] = Guest(arguments[0], mac, tap)
        elif command == "add_address":
            (guest,) = (guest for guest in self._guests.values() if guest.name == arguments[0])
            mac = bytes.fromhex(arguments[1].replace(":", ""))
            guest.further_macs.append(mac)
            if "once" in arguments:
                self._send_frame(guest, mac, BROADCAST, self._list_others(guest))
            else:
                guest.further_sources.append(mac)
        elif command == "prepare":
            self._next_tap = create_tap(arguments[0], next(iter(self._guests)), self._holders)
        elif command == "send":
            self.is_sending = True
        elif command == "migrate":
            self._migrate_guest(next(iter(self._guests.values())))
        elif command == "exchange":
            first, second, *_ = self._guests.values()
            self._round_index += 1
            self._send_frame(first, first.mac, second.mac, [second])
            self._send_frame(second, second.mac, first.mac, [first])
        else:
            return self._list_errors()
        return None

    def run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            self._round_index += 1
            for guest in self._guests.values():
                others = self._list_others(guest)
                for source in [guest.mac, *guest.further_sources]:
                    self._send_frame(guest, source, BROADCAST, others)
                    for other in others:
                        for destination in [other.mac, *other.further_macs]:
                            self._send_frame(guest, source, destination, [other])
            time.sleep(SEND_INTERVAL_S)
            self._receive_frames()

    def _list_others(self, guest: Guest) -> list[Guest]:
        return [other for other in self._guests.values() if other is not guest]

    def _migrate_guest(self, guest: Guest) -> None:
        old_tap, guest.tap = guest.tap, None
        assert old_tap is not None
        self.run_rounds(DOWNTIME_ROUND_COUNT)
        guest.tap = self._next_tap
        self.run_rounds(ROUND_COUNT_AFTER_ARRIVAL)
        self._holders.pop(old_tap).communicate()
        os.close(old_tap)

    def _send_frame(self, guest: Guest, source: bytes, destination: bytes,
                    receivers: list[Guest]) -> None:
        if guest.tap is None:
            return
        frame = destination + source + ETHER_TYPE + struct.pack("!I6s40x", self._round_index,
                                                                guest.mac)
        os.write(guest.tap, frame)
        for receiver in receivers:
            self._sent[name_flow(frame, guest, receiver)].append(self._round_index)

    def _receive_frames(self) -> None:
        for guest in self._guests.values():
            while guest.tap is not None and select.select([guest.tap], [], [], 0)[0]:
                frame = os.read(guest.tap, 2048)
                if frame[12:14] == ETHER_TYPE and frame[:6] in (BROADCAST, guest.mac,
                                                                *guest.further_macs):
                    flow = name_flow(frame, self._guests[frame[18:24]], guest)
                    self._received[flow].append(int.from_bytes(frame[14:18], "big"))

    def _list_errors(self) -> list[str]:
        self.is_sending = False
        deadline = time.monotonic() + DELIVERY_TIMEOUT_S
        while self._received != self._sent and time.monotonic() < deadline:
            time.sleep(SEND_INTERVAL_S)
            self._receive_frames()
        return [f"{flow}: {len(set(sent) - set(received))} of {len(sent)} lost "
                f"(first in rounds {sorted(set(sent) - set(received))[:3]}), "
                f"{len(received) - len(set(received))} duplicated, "
                f"{sum(left > right for left, right in zip(received, received[1:]))} reordered"
                for flow, sent in self._sent.items() if (received := self._received[flow]) != sent]


def main() -> None:
    hypervisor = Hypervisor()
    while True:
        while hypervisor.is_sending and not select.select([sys.stdin], [], [], 0)[0]:
            hypervisor.run_rounds(1)
        if not (line := sys.stdin.readline()):
            return
        print(json.dumps(hypervisor.run_command(*line.split())), flush=True)


if __name__ == "__main__":
    main()
