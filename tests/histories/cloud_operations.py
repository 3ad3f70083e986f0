"""What a cloud does without calling Overlay. Each operation takes a History."""

import dataclasses
import itertools

from harness import LinuxGuest
from history import VNIS

MAX_VM_COUNT = 7
ROUTER_MAC = "fa:16:3e:ff:00:01"


def has_assigned_addresses(history):
    layout = history.cloud.layout
    return layout.has_libvirt_addresses or layout.has_firewall_bridges


def choose_other_host(history, host):
    return history.random.choice([other for other in history.hosts if other is not host])


def create_vm(history, host=None, vni=None):
    if len(history.vms) == MAX_VM_COUNT:
        delete_vm(history)
    host, vni = host or history.random.choice(history.hosts), vni or history.random.choice(VNIS)
    history.vms.append(guest := history.cloud.create_vm(host, vni))
    history.record_event(f"create {guest.name} ({guest.mac}) in VNI {vni} on {host.name}")


def delete_vm(history):
    if len(history.vms) > 3:
        guest = history.vms.pop(history.random.randrange(len(history.vms)))
        history.record_event(f"delete {guest.name}")
        history.cloud.delete_vm(guest)


def migrate_vm(history):
    guest = history.random.choice(history.vms)
    host = choose_other_host(history, guest.host)
    history.record_event(f"migrate {guest.name} from {guest.host.name} to {host.name}")
    history.cloud.migrate_vm(guest, host)


def restart_vm(history, guest=None):
    """Stops a VM, and starts it with the same MAC address on another host."""
    guest, cloud = guest or history.random.choice(history.vms), history.cloud
    host = choose_other_host(history, guest.host)
    history.record_event(f"stop {guest.name} on {guest.host.name}")
    history.vms.remove(guest)
    cloud.delete_vm(guest)
    # Cloud.create_vm() takes the address's last byte from this iterator.
    cloud._vm_numbers = itertools.chain([int(guest.mac[-2:], 16)], cloud._vm_numbers)
    create_vm(history, host, guest.vni)


def fail_over_router(history):
    """Creates the missing instances of a router, and activates the standby. A layout whose VXLAN
    devices do not learn has no such router, as kernel VXLAN would not follow it."""
    layout, routers = history.cloud.layout, history.routers
    if {"proxy", "nolearning"} & set(layout.vxlan_options.split()):
        return
    layout = dataclasses.replace(layout, has_libvirt_addresses=False, has_firewall_bridges=False,
                                 port_name="router{index}")
    while len(routers) < 2:
        host = choose_other_host(history, routers[0].host if routers else None)
        router = LinuxGuest(host, VNIS[0], has_addresses=False, mac=ROUTER_MAC, layout=layout)
        router.run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1")
        routers.append(router)
    routers.reverse()
    history.record_event(f"the router is active as {routers[0].name} on {routers[0].host.name}, "
                         f"with a standby on {routers[1].host.name}")
    routers[0].announce_address()
