#!/usr/bin/env python3
"""Handovers to release 0.3.0 and back must not end the relay for a sender that runs no `sync`.

With --control, every handover is to the current release.
"""

import os

from adoption_fleet import run_scenario
from relayed_move import check_relay


def check_handovers(fleet, is_control):
    build = "overlayd" if is_control else os.path.abspath(f"{os.environ['RELEASE_0_3_0']}/overlayd")

    def run_handovers(host):
        for next_build in (build, "overlayd"):
            predecessor = host.daemon
            host.start_daemon("--handover", build=next_build)
            predecessor.wait(timeout=30)

    return check_relay(fleet, run_handovers)


run_scenario(check_handovers)
