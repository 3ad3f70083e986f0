#!/usr/bin/env python3
"""After upgrade step 6 has failed and changed nothing, the host reports that its VMs are cut off.

The repeated `take-over` fails because a peer is paused. With --control, it is left out. Needs
$PREVIOUS_RELEASE, the directory with the programs of release 0.2.0.
"""

import os
import signal
import threading
import time
from pathlib import Path
from unittest import mock

import adoption_fleet
from adoption_fleet import (
    BROADCAST_MAC,
    SetupError,
    format_network,
    format_vm,
    poll_until,
    run_scenario,
    wait_for_delivery,
    wait_until,
)

# Longer than a controller takes to find a host absent.
PAUSE_DURATION_S = 8


def check_failed_upgrade(fleet, is_control):
    local, remote = guests = fleet.create_guests(1, 2)
    host, peer = fleet.hosts
    fleet.apply_inventory(
        format_network(100),
        *(format_vm(guest.port, guest, f'interface = "{guest.port}"') for guest in guests),
    )
    local.send_frame(BROADCAST_MAC, 0)
    with mock.patch.object(adoption_fleet, "BIN_DIRECTORY", Path(os.environ["PREVIOUS_RELEASE"])):
        fleet.adopt_hosts(host)
    fleet.adopt_hosts(peer)
    previous_daemon = host.daemon
    host.start_daemon("--handover", waits=False)
    previous_daemon.wait(20)
    wait_until(lambda: host.get_status().get("is_connected"), "h1 has rejoined")

    def send_frames():
        while True:
            local.send_frame(remote.mac, 0)
            time.sleep(0.05)

    threading.Thread(target=send_frames, daemon=True).start()
    peer.daemon.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    if not is_control and host.run_adopt("take-over", check=False).returncode == 0:
        raise SetupError("take-over succeeded although the peer was paused")
    peer.daemon.send_signal(signal.SIGCONT)
    wait_for_delivery(local, remote)
    wait_for_delivery(remote, local)
    has_error = poll_until(lambda: host.get_status()["error"], 3)
    return has_error, f"frames flow both ways; error of h1: {host.get_status()['error']!r}"


run_scenario(check_failed_upgrade)
