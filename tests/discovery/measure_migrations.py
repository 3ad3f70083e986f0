"""Counts the ICMP echoes that a QEMU guest loses in `virsh migrate --live`, at 200 a second.

Usage: ctest -R discovery_guest_image; tests/harness/run -s tests/discovery/measure_migrations.py
"""

import pytest

import test_libvirt
from harness import LinuxGuest, wait_until

ROUND_COUNT = 3


def run_rounds(hosts, client):
    for _ in range(ROUND_COUNT):
        for source, destination in zip(hosts, hosts[1:] + hosts[:1]):
            test_libvirt.list_lost_echoes(client, source, destination)


def test_measure_kernel_vxlan(fleet):
    client_host, *hosts = fleet.create_hosts(4)
    client = LinuxGuest(client_host)
    for host in hosts:
        test_libvirt.start_libvirtd(host, has_hook=False)
    test_libvirt.run_virsh(hosts[0], "create", "/dev/stdin", input_text=test_libvirt.DOMAIN)
    wait_until(lambda: client.can_ping(test_libvirt.GUEST_IP), "the guest answers", 120)
    run_rounds(hosts, client)


@pytest.mark.parametrize("has_hook", [False, True])
def test_measure_overlay(fleet, has_hook):
    run_rounds(*test_libvirt.start_domain(fleet, 2, has_hook))
