#!/usr/bin/env python3
"""A restarted guest must be admitted after each handover between release 0.4.0 and this one.

Two guests of a host-only bridge must keep working too, although two VMs of a network with rules are
stopped. With --control, the host stays on this release.
"""

import os
from pathlib import Path

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BIN_DIRECTORY, count_delivered, poll_until, run_scenario


def check_delivery(fleet, is_control):
    sender, receiver, *stopped_guests = guests = fleet.create_guests(1, 1, 1, 1)
    host = sender.host
    previous = BIN_DIRECTORY if is_control else Path(os.environ["PREVIOUS_RELEASE"]).resolve()
    host.run_shell("ip link add br7 up type bridge")
    others = [TapGuest(host, 7, f"52:54:00:00:07:0{index}", f"private{index}",
                       f"06:00:00:00:07:0{index}") for index in (1, 2)]
    rule = 'rules = [{action = "deny", source_tag = 98, destination_tag = 99}]'
    fleet.apply_entries(
        format_network(100, rule), *(format_vm(guest.port, guest) for guest in guests)
    )
    host.start_daemon(build=previous / "overlayd")
    host.run_command(previous / "overlay-adopt", "take-over", "--host", host.name,
                     "--runtime-directory", host.runtime_directory)
    for guest in stopped_guests:
        guest.stop_guest()
    for step, directory in enumerate((BIN_DIRECTORY, previous, BIN_DIRECTORY), 1):
        predecessor = host.daemon
        host.start_daemon("--handover", waits=False, build=directory / "overlayd")
        predecessor.wait(20)
        receiver.stop_guest()
        receiver = TapGuest(host, 100, receiver.mac, receiver.port)
        if not poll_until(lambda: count_delivered(sender, receiver) == 20, 10):
            return True, f"a restarted guest is blocked after handover {step}"
        count, error = count_delivered(*others), host.get_status()["error"]
        if count != 20 or error:
            return True, f"after handover {step}, {count} of 20 frames crossed br7: {error!r}"
    return False, "all guests got 20 of 20 frames after each handover"


run_scenario(check_delivery, AdoptionFleet)
