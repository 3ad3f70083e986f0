"""A new VM gets the MAC address or the port name of a deleted one."""

import fcntl
import itertools
import os
import struct

import pytest

from harness import Layout, TapGuest, wait_until
from harness.guest import IFF_TAP_NO_PI, TUNSETIFF, Guest
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import (create_reporting_hosts, find_vm, format_domain, get_port_options,
                            remove_domain, start_agent, wait_for_vm, write_domain)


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


def create_tagged_guests(fleet, recorder, layout=Layout(), first_type=TapGuest):
    """The first guest is on h1, and only the second has its tags."""
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2, layout=layout)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--default-tags=1", "--rule=allow:7:7", "--rule=allow:1:1",
                         "--libvirt-tags=true")
    for stage in ("expanded", "switched"):
        fleet.run_overlayctl("stage", stage, "--all", "--wait")
    deleted, privileged, ordinary = first_type(h1), TapGuest(h2), TapGuest(h2)
    for guest in (deleted, privileged):
        write_domain(guest.host, guest, tags="7")
        wait_for_vm(fleet, guest.mac, tags=[7])
    write_domain(h2, ordinary)
    wait_for_vm(fleet, ordinary.mac, tags=[1])
    fleet.run_overlayctl("wait")
    for guest in (deleted, privileged, ordinary):
        recorder.add_guest(guest)
    recorder.wait_for_connectivity([deleted, privileged])
    return deleted, privileged, ordinary


@pytest.mark.parametrize("successor_kind, outage", [
    *itertools.product(["mac_elsewhere", "port_name"], ["none", "agent", "controller"]),
    ("mac_here", "agent"),
    ("mac_here", "controller"),
])
def test_successor_does_not_get_the_tags_of_a_deleted_vm(fleet, recorder, outage, successor_kind):
    deleted, privileged, ordinary = create_tagged_guests(fleet, recorder)
    h1, h2 = fleet.hosts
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


class PersistentTapGuest(TapGuest):
    """Takes the device of `predecessor` if there is one, and leaves its own behind."""

    def __init__(self, host, predecessor=None):
        Guest.__init__(self, host, 100, mac=predecessor and predecessor.mac)
        if predecessor:
            self.port = predecessor.port
        else:
            host.run_shell(f"ip tuntap add {self.port} mode tap")
            self._attach_port(host)
        with host.enter_namespace():
            self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH22x", self.port.encode(), IFF_TAP_NO_PI)
        fcntl.ioctl(self.descriptor, TUNSETIFF, request)

    def delete_guest(self):
        os.close(self.descriptor)
        self.host.fleet.guests.remove(self)


@pytest.mark.parametrize("has_firewall_bridges", [False, True])
@pytest.mark.parametrize("outage", ["agent", "controller"])
def test_persistent_tap_device_does_not_keep_its_tags(fleet, recorder, outage,
                                                      has_firewall_bridges):
    deleted, privileged, ordinary = create_tagged_guests(
        fleet, recorder, Layout(has_firewall_bridges=has_firewall_bridges), PersistentTapGuest)
    host = deleted.host
    log_path = host.get_log_path("overlayd")
    log_size = len(log_path.read_text())
    start_process = kill_process(host, outage)
    recorder.delete_guest(deleted)
    remove_domain(host, deleted)
    successor = PersistentTapGuest(host, deleted)
    write_domain(host, successor)
    # Linux can take a second to announce a change of the carrier.
    wait_until(lambda: "has not found the tags" in log_path.read_text()[log_size:],
               "overlayd has blocked the port")
    recorder.add_guest(successor)
    recorder.wait_for_rounds(25)
    start_process()
    recorder.wait_for_connectivity([successor, ordinary])
    assert find_vm(fleet, successor.mac)["tags"] == [1]
    assert privileged not in recorder.list_peers(successor)


def run_hook_operation(host, guest, operation):
    host.run_command(
        BIN_DIRECTORY / "overlay-adopt", "wait-for-ports", f"--operation={operation}",
        f"--runtime-directory={host.runtime_directory}", *get_port_options(host),
        input_text=format_domain(guest))


@pytest.mark.parametrize("outages, hook_operation", [
    (["overlayd"], None),
    (["overlayd", "agent"], "start"),
    (["overlayd", "agent"], "stopped"),
    (["agent"], "start"),
    pytest.param(["overlayd", "agent"], None, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="without the hook, no process sees the reuse")),
])
def test_reused_tap_device_gets_no_frame_while_overlayd_is_down(fleet, recorder, outages,
                                                                hook_operation):
    deleted, privileged, ordinary = create_tagged_guests(fleet, recorder,
                                                         first_type=PersistentTapGuest)
    host = deleted.host
    neighbor = TapGuest(host)
    write_domain(host, neighbor, tags="7")
    recorder.wait_for_connectivity([deleted, recorder.add_guest(neighbor)])
    start_functions = [kill_process(host, name) for name in outages]
    recorder.delete_guest(deleted)
    remove_domain(host, deleted)
    if hook_operation:
        run_hook_operation(host, deleted, hook_operation)
    elif "agent" not in outages:
        wait_until(lambda: "is blocked until overlayd" in host.get_log_path("agent").read_text(),
                   "the agent has blocked the port")
    successor = PersistentTapGuest(host, deleted)
    write_domain(host, successor)
    recorder.add_guest(successor)
    recorder.wait_for_rounds(100)
    for start_process in start_functions:
        start_process()
    recorder.wait_for_connectivity([successor, ordinary])
    assert not {neighbor, privileged} & set(recorder.list_peers(successor))
