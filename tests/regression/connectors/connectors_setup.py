"""Hosts that report their ports, with the scripted platforms of tests/platforms."""

import sys
from pathlib import Path

from harness import Fleet, SetupError, TapGuest

TESTS_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(TESTS_DIRECTORY), str(TESTS_DIRECTORY / "platforms")]

from discovery import scripted_cloud  # noqa: E402
from evpn import Evpn  # noqa: E402, F401


class ConnectorFleet(Fleet):
    script_timeout_s = 300


def check_setup(condition, description):
    if not condition:
        raise SetupError(f"expected that {description}")


def create_tagged_guest(host, tag="", waits=True, **options):
    """Returns a TapGuest with a libvirt status file. With `waits`, its VM is in the inventory."""
    guest = TapGuest(host, **options)
    scripted_cloud.write_domain(host, guest, tags=tag)
    if waits:
        scripted_cloud.wait_for_vm(host.fleet, guest.mac)
    return guest
