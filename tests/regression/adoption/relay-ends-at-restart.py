#!/usr/bin/env python3
"""A restart of a finished move's hosts must not end the relay for a sender that runs no `sync`.

With --control, no host restarts.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from relayed_move import check_relay


def check_restarts(fleet, is_control):
    def restart_daemon(host):
        if not is_control:
            host.stop_daemon()
            host.start_daemon()

    return check_relay(fleet, restart_daemon)


run_scenario(check_restarts, AdoptionFleet)
