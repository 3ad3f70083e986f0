#!/usr/bin/env python3
"""One stalling peer must not fail an owner change, or delay other peers' frames by over 10 ms.

A guest on h1 sends unicast to guests on h2 to h4, and broadcasts, and h2's guest sends to it. h3 is
adopted. h4 receives nothing for 700 ms from the moment of each of h1's owner changes. With
--silent, h4 receives nothing at any time. With --control, h4 is healthy.

A delay runs from the guest's write to the kernel's timestamp on the receiving guest's port. The
limit applies to the median of the changes' largest delays, because a busy machine stalls processes.
"""

import socket
import statistics
import struct
import sys
import threading
import time

from adoption_setup import ETHER_TYPE, AdoptionFleet
from harness import SetupError, enter_namespace, poll_until, run_scenario, wait_for_delivery
from delay_line import DelayLine

BROADCAST_MAC = "ff:ff:ff:ff:ff:ff"
STALL_S = 0.7
MAX_DELAY_S = 0.010
CYCLE_COUNT = 3
SO_RCVBUFFORCE, SO_TIMESTAMPNS, ETH_P_ALL = 33, 35, 3


class Stream:
    """Numbered frames from one guest to one address, as `receiver` gets them."""

    def __init__(self, sender, destination_mac, receiver):
        self.sender, self.destination_mac = sender, destination_mac
        self.name = f"{sender.host.name} to {destination_mac} on {receiver.host.name}"
        with enter_namespace(receiver.host.name):
            self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind((receiver.port, ETH_P_ALL))
        self.socket.setblocking(False)
        self.header = bytes.fromhex((destination_mac + sender.mac).replace(":", "")) + ETHER_TYPE
        self.arrivals = []

    def read_arrivals(self):
        """Returns the number and the time of each frame so far."""
        try:
            while True:
                frame, messages, _, _ = self.socket.recvmsg(64, 64)
                if frame.startswith(self.header):
                    seconds, nanoseconds = struct.unpack("qq", messages[0][2])
                    self.arrivals.append((int.from_bytes(frame[14:18], "big"),
                                          seconds + nanoseconds / 1e9))
        except BlockingIOError:
            return self.arrivals


def run_under_traffic(flows, action):
    """Returns the send times of each flow's frames."""
    send_times, stop_event = {flow: [] for flow in flows}, threading.Event()

    def send_frames():
        while not stop_event.wait(0.002):
            for (sender, destination_mac), times in send_times.items():
                times.append(time.time())
                sender.send_frame(destination_mac, len(times) - 1)

    thread = threading.Thread(target=send_frames)
    thread.start()
    try:
        action()
    finally:
        stop_event.set()
        thread.join()
    return send_times


def check_delays(fleet, is_control):
    is_silent = "--silent" in sys.argv and not is_control

    def get_delay_s(packet):
        """The stall begins with the first echo that follows the measurement's."""
        if is_silent:
            return None
        if packet[23] == socket.IPPROTO_TCP:
            state["echo_ids"] = set()
        elif packet[23] == socket.IPPROTO_ICMP and state["echo_ids"] is not None:
            state["echo_ids"].add(packet[38:42])
            if len(state["echo_ids"]) == 2 and not is_control:
                state["stall_end"], state["echo_ids"] = time.monotonic() + STALL_S, None
                state["stall_count"] += 1
        return max(state["stall_end"] - time.monotonic(), 1e-6)

    state = {"echo_ids": None, "stall_end": 0.0, "stall_count": 0}
    local, *healthy, stalling = guests = fleet.create_guests(1, 2, 3, 4)
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(healthy[1].host)
    local.host.start_daemon()
    for guest in guests[1:]:
        wait_for_delivery(local, guest)
    DelayLine(local.host, stalling.host, get_delay_s)
    paths = [(healthy[0], local.mac, local)]
    for guest in healthy if is_silent else guests[1:]:
        paths += [(local, guest.mac, guest), (local, BROADCAST_MAC, guest)]
    flows = {(local, stalling.mac), *(path[:2] for path in paths)}
    delays_by_command = {"take-over": [], "hand-back": []}
    for command in [*delays_by_command] * CYCLE_COUNT:
        streams = {path: Stream(*path) for path in paths}
        results = []
        send_times = run_under_traffic(
            flows, lambda: results.append(local.host.run_adopt(command, check=False)))
        if results[0].returncode != 0:
            return True, f"{command} exited {results[0].returncode}: {results[0].stderr}"
        delays = []
        for path, stream in streams.items():
            times = send_times[path[:2]]
            poll_until(lambda: len(stream.read_arrivals()) >= len(times), 5)
            if [number for number, _ in stream.arrivals] != list(range(len(times))):
                return True, (f"{command}: {len(stream.arrivals)} of {len(times)} frames from "
                              f"{stream.name} arrived, or in another order")
            if path[2] is not stalling:
                delays += [arrival - times[number] for number, arrival in stream.arrivals]
        delays_by_command[command].append(round(max(delays), 4))
    if not (is_control or is_silent) and state["stall_count"] < 2 * CYCLE_COUNT:
        raise SetupError(f"h4 stalled in {state['stall_count']} owner changes")
    has_bug = any(statistics.median(delays) > MAX_DELAY_S or max(delays) > STALL_S / 2
                  for delays in delays_by_command.values())
    return has_bug, f"the other peers' largest delays were {delays_by_command} s"


run_scenario(check_delays, AdoptionFleet)
