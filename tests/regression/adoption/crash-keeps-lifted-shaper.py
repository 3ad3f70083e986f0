#!/usr/bin/env python3
"""The shaper that overlayd lifts at a guest's arrival must get its rate back, also after a crash.

With --control, overlayd is not killed.
"""

import signal

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, poll_until, run_scenario, wait_until


def check_rate(fleet, is_control):
    def get_qdisc():
        return arrived.host.run_shell(f"tc qdisc show dev {arrived.port} root")

    def announce_arrival():
        """A new port drops frames for up to 1 s. Returns whether its rate has changed."""
        arrived.send_frame(BROADCAST_MAC, 0)
        return get_qdisc() != original

    mover, neighbor = fleet.create_guests(1, 2)
    fleet.apply_guests(mover, neighbor)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.host.run_shell(
        f"tc qdisc replace dev {arrived.port} root tbf burst 10k latency 50ms rate 8mbit")
    original = get_qdisc()
    # A silent old host keeps the move, and so the lifted rate, for several seconds.
    mover.host.daemon.send_signal(signal.SIGSTOP)
    wait_until(announce_arrival, "the rate is lifted")
    if not is_control:
        arrived.host.stop_daemon(signal.SIGKILL)
        arrived.host.start_daemon()
    mover.host.daemon.send_signal(signal.SIGCONT)
    return not poll_until(lambda: get_qdisc() == original, 20), f"the qdisc is {get_qdisc()!r}"


run_scenario(check_rate, AdoptionFleet)
