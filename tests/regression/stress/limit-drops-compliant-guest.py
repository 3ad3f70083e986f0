#!/usr/bin/env python3
"""A guest that stays below its limits loses frames as drop_limit once overlayd reads them late.

Two vhost-user guests send at half of broadcast_limit_fps and of rate_limit_mbit. Their overlayd
is paused for 1.2 s (not with --control). The frames wait in the guests' rings, which never fill.
"""
import signal
import time

from harness import IS_CONTROL, SetupError, run_scenario
from stress_setup import BROADCAST_MAC, StressFleet, TapGuest, VhostGuest, make_vm

BROADCAST_LIMIT_FPS = 100
RATE_LIMIT_MBIT = 10
TICK_S = 0.002  # One 1,250-byte frame for each tick is 5 Mbit/s.
TICKS_PER_BROADCAST = 10
TICK_COUNT = 2000
PAUSE_TICKS = range(700, 1300)


def test_compliant_guests(fleet):
    fleet.start_control_plane()
    fleet.apply_inventory(
        2,
        [{"name": "first", "vni": 1}, {"name": "second", "vni": 2}],
        [
            make_vm(1, 1, "first", "vhost-user", broadcast_limit_fps=BROADCAST_LIMIT_FPS),
            make_vm(2, 2, "first"),
            make_vm(3, 1, "second", "vhost-user", rate_limit_mbit=RATE_LIMIT_MBIT),
            make_vm(4, 2, "second"),
        ],
    )
    host = fleet.start_host(1)
    fleet.start_host(2)
    broadcast_sender, unicast_sender = (
        VhostGuest(number, ring_size=1024).connect_backend(host.get_vm_socket_path(number))
        for number in (1, 3)
    )
    broadcast_receiver, unicast_receiver = TapGuest(2), TapGuest(4)

    for tick in range(TICK_COUNT):
        if not IS_CONTROL and tick in (PAUSE_TICKS.start, PAUSE_TICKS.stop):
            host.daemon.send_signal(signal.SIGSTOP if tick in PAUSE_TICKS else signal.SIGCONT)
        if unicast_sender.count_free_buffers() == 0:
            raise SetupError("the transmit ring is full")
        unicast_sender.send_numbered_frame(unicast_receiver.mac, tick, 1250)
        if tick % TICKS_PER_BROADCAST == 0:
            broadcast_sender.send_numbered_frame(BROADCAST_MAC, tick)
        # A relative sleep never catches up, so the rate stays below half of the limit.
        time.sleep(TICK_S)
    time.sleep(3)

    broadcast_count = TICK_COUNT // TICKS_PER_BROADCAST
    lost_broadcast_count = broadcast_count - len(broadcast_receiver.receive_frames())
    lost_unicast_count = TICK_COUNT - len(unicast_receiver.receive_frames())
    has_bug = lost_broadcast_count + lost_unicast_count > 0
    return has_bug, (
        f"guests at half of their limits lost "
        f"{lost_broadcast_count} of {broadcast_count} broadcasts and {lost_unicast_count} of "
        f"{TICK_COUNT} unicast frames; drop counters: {host.get_drops()}"
    )


run_scenario(test_compliant_guests, StressFleet)
