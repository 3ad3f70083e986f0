"""A new VM gets the MAC address or the port name of a deleted one."""

import itertools

import pytest

from harness import TapGuest
from scripted_cloud import (create_reporting_hosts, find_vm, remove_domain, start_agent,
                            wait_for_vm, write_domain)


def kill_process(host, name):
    """Returns the function that starts the process again."""
    if name == "none":
        return lambda: None
    process, start_process = {
        "agent": (host.agent, lambda: start_agent(host)),
        "controller": (host.fleet.controller, host.fleet.start_controller),
        "overlayd": (host.daemon, host.start_daemon),
    }[name]
    process.kill()
    process.wait()
    return start_process


def create_successor(guest, host, vni, mac):
    """The new guest has the port name of `guest`."""

    class Successor(TapGuest):
        port = bridge_port = property(lambda self: guest.port, lambda self, name: None)

    return Successor(host, vni, mac=mac)


@pytest.mark.parametrize("outage", ["none", "agent", "controller", "overlayd"])
@pytest.mark.parametrize("has_same_mac", [False, True])
def test_port_name_is_reused_in_another_network(fleet, recorder, outage, has_same_mac):
    hosts = create_reporting_hosts(fleet, 3, adopted_count=2)
    h1 = hosts[0]
    for host in hosts:
        for vni in (100, 200):
            recorder.add_guest(TapGuest(host, vni))
    deleted = recorder.add_guest(TapGuest(h1))
    recorder.wait_for_connectivity()
    start_process = kill_process(h1, outage)
    recorder.delete_guest(deleted)
    recorder.add_guest(create_successor(deleted, h1, 200, deleted.mac if has_same_mac else None))
    recorder.wait_for_rounds(25)
    start_process()
    recorder.wait_for_connectivity()
    recorder.assert_isolation()


@pytest.mark.parametrize("successor_kind, outage", [
    *itertools.product(["mac_elsewhere", "port_name"], ["none", "agent", "controller"]),
    ("mac_here", "agent"),
    ("mac_here", "controller"),
])
def test_successor_does_not_get_the_tags_of_a_deleted_vm(fleet, recorder, outage, successor_kind):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--default-tags=1", "--rule=allow:7:7", "--rule=allow:1:1",
                         "--libvirt-tags=true")
    for stage in ("expanded", "switched"):
        fleet.run_overlayctl("stage", stage, "--all", "--wait")
    deleted, privileged, ordinary = TapGuest(h1), TapGuest(h2), TapGuest(h2)
    for guest in (deleted, privileged):
        write_domain(guest.host, guest, tags="7")
        wait_for_vm(fleet, guest.mac, tags=[7])
    write_domain(h2, ordinary)
    wait_for_vm(fleet, ordinary.mac, tags=[1])
    fleet.run_overlayctl("wait")
    for guest in (deleted, privileged, ordinary):
        recorder.add_guest(guest)
    recorder.wait_for_connectivity([deleted, privileged])
    start_process = kill_process(h1, outage)
    recorder.delete_guest(deleted)
    remove_domain(h1, deleted)
    if successor_kind == "port_name":
        successor = create_successor(deleted, h1, 100, None)
    else:
        successor = TapGuest(h1 if successor_kind == "mac_here" else h2, mac=deleted.mac)
    write_domain(successor.host, successor)
    recorder.add_guest(successor)
    recorder.wait_for_rounds(25)
    start_process()
    recorder.wait_for_connectivity([successor, ordinary])
    assert find_vm(fleet, successor.mac)["tags"] == [1]
    assert privileged not in recorder.list_peers(successor)
