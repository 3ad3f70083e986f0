#!/usr/bin/env python3
"""K19: a sender that missed a hand-back must not hold its frames for that peer for seconds.

h2 reaches no controller from before the hand-back of h1 until 7 s after it. overlayd on h1 stops
once `hand-back` has returned. With --control, it keeps running.
"""

import threading
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery

MAX_DELAY_S = 2


def check_delay(fleet, is_control):
    def send_frames():
        while True:
            if not stop_event.is_set():
                send_times.append(time.monotonic())
                sender.send_frame(receiver.mac, len(send_times) - 1)
            for number in receiver.read_sequence_numbers():
                delays[number] = time.monotonic() - send_times[number]
            time.sleep(0.01)

    receiver, sender = fleet.create_guests(1, 2)
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(sender, receiver)
    send_times, delays, stop_event = [], {}, threading.Event()
    threading.Thread(target=send_frames, daemon=True).start()
    sender.host.run_shell("ip route add blackhole 192.0.2.250")
    time.sleep(9)
    receiver.host.run_adopt("hand-back")
    if not is_control:
        receiver.host.stop_daemon()
    time.sleep(7)
    sender.host.run_shell("ip route delete blackhole 192.0.2.250")
    time.sleep(4)
    stop_event.set()
    time.sleep(2)
    lost_count, max_delay_s = len(send_times) - len(delays), max(delays.values())
    return lost_count != 0 or max_delay_s > MAX_DELAY_S, (
        f"{lost_count} of {len(send_times)} frames were lost, and the longest delay was "
        f"{max_delay_s:.2f} s")


run_scenario(check_delay, AdoptionFleet)
