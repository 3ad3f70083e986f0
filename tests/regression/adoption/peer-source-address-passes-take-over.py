#!/usr/bin/env python3
"""take-over must refuse if an unmanaged peer sends from another address than the inventory's.

The VXLAN device of h2 has no `local`, and its route to h1 selects a second address. `sync` on h2
must report that without traffic, and take-over on h1 while the guest of h2 sends. With --control,
the device has `local`.
"""

import threading

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20
SECOND_ADDRESS = "192.0.2.102"


def check_source_address(fleet, is_control):
    host, peer = fleet.create_hosts(2)
    # A learned forwarding entry would show the address too.
    host.create_bridge(100, "nolearning")
    local_option = f"local {peer.address}" if is_control else ""
    peer.run_shell("ip link add br100 up type bridge; ip link add vxlan100 mtu 1500 master br100 "
                   f"up type vxlan id 100 dstport 4789 {local_option}")
    receiver = TapGuest(host, 100, "52:54:00:00:00:01", "vnet1")
    sender = TapGuest(peer, 100, "52:54:00:00:00:02", "vnet2")
    fleet.apply_guests(receiver, sender)
    peer.run_shell(f"ip address add {SECOND_ADDRESS}/24 dev eth0; "
                   f"ip route add {host.address} dev eth0 src {SECOND_ADDRESS}")
    sync = peer.run_adopt("sync", check=False)
    wait_for_delivery(sender, receiver)
    host.start_daemon()
    stop_event = threading.Event()

    def send_frames():
        while not stop_event.wait(0.02):
            sender.send_frame(receiver.mac, 0)

    thread = threading.Thread(target=send_frames)
    thread.start()
    take_over = host.run_adopt("take-over", check=False)
    stop_event.set()
    thread.join()
    delivered_count = count_delivered(sender, receiver, FRAME_COUNT)
    outcomes = [(result.returncode, SECOND_ADDRESS in result.stderr)
                for result in (sync, take_over)]
    expected_outcomes = [(0, False)] * 2 if is_control else [(1, True), (3, True)]
    return delivered_count != FRAME_COUNT or outcomes != expected_outcomes, (
        f"{delivered_count} of {FRAME_COUNT} frames arrived; the exit statuses of sync and "
        f"take-over, and whether they named the address: {outcomes}")


run_scenario(check_source_address, AdoptionFleet)
