#!/usr/bin/env python3
"""A frame for a host of release 0.3.0 that a brief outage drops must be sent again.

With --control, the receiver runs the current release.
"""

import os

from adoption_fleet import run_scenario
from faulty_path import check_flow


def check_loss(fleet, is_control):
    build = "overlayd" if is_control else os.path.abspath(f"{os.environ['RELEASE_0_3_0']}/overlayd")
    return check_flow(fleet, [0], build)


run_scenario(check_loss)
