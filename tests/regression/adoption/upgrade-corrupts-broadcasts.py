#!/usr/bin/env python3
"""Upgrade step 6 of a host that 0.2.0 adopted corrupts and loses broadcasts from other hosts.

h1 has two guests. With --control, the repeated `take-over` is left out. Needs $PREVIOUS_RELEASE,
the directory with the programs of release 0.2.0.
"""

import os
import threading
import time
from pathlib import Path
from unittest import mock

import adoption_fleet
from adoption_fleet import (
    BROADCAST_MAC,
    parse_mac,
    run_scenario,
    wait_for_delivery,
    wait_until,
)

SEND_INTERVAL_S = 0.001


def check_upgrade(fleet, is_control):
    *receivers, sender = fleet.create_guests(1, 1, 2)
    guests = [*receivers, sender]
    host = fleet.hosts[0]
    fleet.apply_inventory(
        adoption_fleet.format_network(100),
        *(
            adoption_fleet.format_vm(guest.port, guest, f'interface = "{guest.port}"')
            for guest in guests
        ),
    )
    for guest in guests:
        guest.send_frame(BROADCAST_MAC, 0)
    with mock.patch.object(adoption_fleet, "BIN_DIRECTORY", Path(os.environ["PREVIOUS_RELEASE"])):
        fleet.adopt_hosts(host)
    previous_daemon = host.daemon
    host.start_daemon("--handover", waits=False)
    previous_daemon.wait(20)
    wait_until(lambda: host.get_status().get("is_connected"), "h1 has rejoined")
    for receiver in receivers:
        wait_for_delivery(sender, receiver)

    command = threading.Thread(
        target=(lambda: time.sleep(1)) if is_control else (lambda: host.run_adopt("take-over"))
    )
    command.start()
    frames = {receiver: [] for receiver in receivers}
    sent_count = 0
    while command.is_alive():
        sender.send_frame(BROADCAST_MAC, sent_count)
        sent_count += 1
        time.sleep(SEND_INTERVAL_S)
        for receiver in receivers:
            frames[receiver] += receiver.read_frames()
    time.sleep(1)
    header = parse_mac(BROADCAST_MAC) + parse_mac(sender.mac)
    lost_counts, corrupt_frames = [], []
    for receiver in receivers:
        received = frames[receiver] + receiver.read_frames()
        lost_counts.append(sent_count - len({f for f in received if f.startswith(header)}))
        corrupt_frames += [frame for frame in received if frame[6] & 1]
    if not (host.state_directory / "adoption.json").exists() and not is_control:
        raise adoption_fleet.SetupError("the repeated take-over has saved no adoption record")
    return any(lost_counts) or bool(corrupt_frames), (
        f"of {sent_count} broadcasts, the guests lost {lost_counts} and received "
        f"{len(corrupt_frames)} with a group source address: "
        f"{[frame[:18].hex() for frame in corrupt_frames[:1]]}"
    )


run_scenario(check_upgrade)
