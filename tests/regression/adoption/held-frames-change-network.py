#!/usr/bin/env python3
"""Frames that a new port has sent on one network's bridge must not reach another network.

VNI 100 and VNI 200 each have a VM with the same MAC address. While overlayd is stopped, a guest
starts on br100 and sends, and its port then moves to br200. With --control, overlayd is not
stopped. With --unlisted, it is not stopped either, and VNI 100 has no VM with that address.
"""

import signal
import sys
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, run_scenario, wait_for_delivery

FRAME_COUNT = 20
GUEST_MAC = "52:54:00:00:00:09"


def check_isolation(fleet, is_control):
    is_unlisted = "--unlisted" in sys.argv
    (host,) = fleet.create_hosts(1)
    entries, neighbors = [], {}
    for vni in (100, 200):
        host.create_bridge(vni)
        neighbors[vni] = TapGuest(host, vni, "52:54:00:00:00:01", f"neighbor{vni}")
        entries += [format_network(vni), format_vm(f"neighbor{vni}", neighbors[vni])]
        if vni == 200 or not is_unlisted:
            entries.append(f'[[vm]]\nname = "guest{vni}"\nnetwork = "vni-{vni}"\nhost = "h1"\n'
                           f'mac = "{GUEST_MAC}"\nport = "adopted"\n')
    fleet.apply_entries(*entries)
    fleet.adopt_hosts(host)
    if not is_control and not is_unlisted:
        host.daemon.send_signal(signal.SIGSTOP)
    guest = TapGuest(host, 100, GUEST_MAC, "vnet9")
    time.sleep(0.3)
    for number in range(FRAME_COUNT):
        guest.send_frame(BROADCAST_MAC, number)
    time.sleep(2.5 if is_control else 0.1)
    host.run_shell("ip link set vnet9 master br200")
    host.daemon.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    counts = {vni: len(neighbor.read_sequence_numbers()) for vni, neighbor in neighbors.items()}
    wait_for_delivery(guest, neighbors[200])
    return counts[200] != 0, f"of {FRAME_COUNT} frames sent on VNI 100, each VNI got {counts}"


run_scenario(check_isolation, AdoptionFleet)
