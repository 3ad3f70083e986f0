"""Every guest sends to every guest of any network, and each frame that arrives is recorded."""

import contextlib
import itertools
import os
import struct
import threading
import time
from collections import defaultdict

from harness.guest import BROADCAST_MAC, ETHER_TYPE, parse_mac
from harness.namespace import SetupError, poll_until, wait_until

# The EtherType, the indexes of the sender and of the destination, and the round's number.
PAYLOAD = struct.Struct("!HHHI")
BROADCAST_INDEX = 0
ROUND_INTERVAL_S = 0.02


class FrameRecorder:
    def __init__(self):
        self.round_number = 0
        self._guests_by_index, self._descriptors = {}, {}
        # The rounds of the frames that have arrived, by sender, destination index and receiver.
        self._arrivals = defaultdict(list)
        self._lock = threading.Lock()
        self._is_running = True
        self._thread = threading.Thread(target=self._run_rounds, daemon=True)
        self._thread.start()

    def add_guest(self, guest):
        with self._lock:
            self._guests_by_index[guest.index] = guest
            self._descriptors[guest] = guest.open_frame_descriptor()
        return guest

    def delete_guest(self, guest):
        with self._lock:
            self._receive_frames()
            os.close(self._descriptors.pop(guest))
        guest.delete_guest()

    def stop_thread(self):
        self._is_running = False
        self._thread.join()
        for descriptor in self._descriptors.values():
            os.close(descriptor)

    def _run_rounds(self):
        while self._is_running:
            with self._lock:
                self._receive_frames()
                self._send_frames()
                self.round_number += 1
            time.sleep(ROUND_INTERVAL_S)

    def _send_frames(self):
        for sender, descriptor in self._descriptors.items():
            macs = {guest.index: guest.mac for guest in self._descriptors
                    if guest.mac != sender.mac}
            for index, mac in {**macs, BROADCAST_INDEX: BROADCAST_MAC}.items():
                payload = PAYLOAD.pack(ETHER_TYPE, sender.index, index, self.round_number)
                os.write(descriptor,
                         (parse_mac(mac) + parse_mac(sender.mac) + payload).ljust(60, b"\0"))

    def _receive_frames(self):
        for receiver, descriptor in self._descriptors.items():
            with contextlib.suppress(BlockingIOError):
                while frame := os.read(descriptor, 2048):
                    ether_type, sender_index, index, number = PAYLOAD.unpack_from(frame, 12)
                    if ether_type == ETHER_TYPE:
                        sender = self._guests_by_index[sender_index]
                        self._arrivals[sender, index, receiver].append(number)

    def get_unicast_rounds(self, sender, receiver):
        with self._lock:
            return list(self._arrivals.get((sender, receiver.index, receiver), []))

    def wait_for_connectivity(self, guests=None, timeout_s=30):
        """Waits for a new unicast frame and a new broadcast between all guests of each network."""
        first_round = self.round_number + 1

        def list_silent_pairs():
            with self._lock:
                pairs = itertools.permutations(guests or self._descriptors, 2)
                return [(sender.name, receiver.name)
                        for sender, receiver in pairs
                        for index in (receiver.index, BROADCAST_INDEX)
                        if sender.vni == receiver.vni
                        and max(self._arrivals.get((sender, index, receiver), [0])) < first_round]

        if not poll_until(lambda: not list_silent_pairs(), timeout_s):
            raise SetupError(f"no frame within {timeout_s} s between {list_silent_pairs()}")

    def wait_for_rounds(self, round_count):
        last_round = self.round_number + round_count
        wait_until(lambda: self.round_number > last_round, f"{round_count} rounds have been sent")

    def list_lost_rounds(self, guests, first_round):
        """Returns the rounds since `first_round` whose unicast frames were lost, by pair."""
        rounds = set(range(first_round, self.round_number))
        self.wait_for_connectivity(guests)
        lost = {(sender.name, receiver.name):
                rounds - set(self.get_unicast_rounds(sender, receiver))
                for sender, receiver in itertools.permutations(guests, 2)
                if sender.vni == receiver.vni}
        return {pair: sorted(numbers) for pair, numbers in lost.items() if numbers}

    def list_peers(self, guest):
        """Returns the guests that have received a frame of `guest`, or have sent it one."""
        with self._lock:
            return {receiver if sender is guest else sender
                    for sender, _, receiver in self._arrivals if guest in (sender, receiver)}

    def assert_isolation(self):
        with self._lock:
            leaks = {(sender.name, index, receiver.name): rounds
                     for (sender, index, receiver), rounds in self._arrivals.items()
                     if sender.vni != receiver.vni}
        assert not leaks
