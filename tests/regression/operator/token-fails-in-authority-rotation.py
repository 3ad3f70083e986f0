#!/usr/bin/env python3
"""After step 1 of the authority's rotation in docs/maintenance.md, a controller's ca.pem begins
with the new authority, and its ca.key is still the old one. A host must be able to join then.

With --control, ca.pem is unchanged.
"""

from harness import run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    [host] = fleet.create_hosts(1)
    fleet.run_overlayctl("credentials", fleet.directory / "new")
    path = fleet.credentials / "controller/ca.pem"
    if not is_control:
        path.write_text((fleet.directory / "new/ca.pem").read_text() + path.read_text())
    token = fleet.run_overlayctl("host", "token", check=False)
    if token.returncode != 0:
        return True, f"`host token` exited {token.returncode}: {token.stderr}"
    host.join_fleet(token.stdout.strip())
    host.start_daemon()
    return False, "the host has joined, and its overlayd is live"


run_scenario(run_test, JoinedFleet)
