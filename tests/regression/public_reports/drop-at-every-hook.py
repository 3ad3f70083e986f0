#!/usr/bin/env python3
"""A drop at any hook on a frame's way must apply on an adopted host as under kernel VXLAN.

overlayd runs as the packaged user. Each drop is added while both directions take the bypass, and
they must take it again once the drop is removed. One that Linux announces must apply to the next
frame, even while overlayd does not run. --control leaves the host on kernel VXLAN.
"""

import contextlib
import os
import signal
import socket
import struct
import time

from bpf_loader import (BPF_LINK_CREATE, EXIT, MOVE_IMMEDIATE, attach_netfilter_program,
                        attach_program, call_bpf, load_program)
from harness import Fleet, Layout, LinuxGuest, poll_until, run_scenario, wait_until
from report_setup import open_udp_socket, read_datagrams, start_as_service_user

SENT, RECEIVED = 0, 1
IP_HOOKS = {"prerouting": RECEIVED, "input": RECEIVED, "forward": SENT, "output": SENT,
            "postrouting": SENT}
BPF_PROG_TYPE_SCHED_CLS, BPF_PROG_TYPE_XDP, BPF_PROG_TYPE_SK_LOOKUP = 3, 6, 30
BPF_SK_LOOKUP, BPF_XDP, BPF_TCX_INGRESS, BPF_TCX_EGRESS = 36, 37, 46, 47
NF_DROP, SK_DROP, XDP_DROP, TC_ACT_SHOT = 0, 0, 1, 2
# Only the guests' datagrams have this size, so the host keeps its other traffic.
PAYLOAD_SIZE = 333
INNER_SIZE, OUTER_SIZE = PAYLOAD_SIZE + 28, PAYLOAD_SIZE + 78
LOAD_WORD, JUMP_IF_NOT_EQUAL_IMMEDIATE = 0x61, 0x55
POLL_TIMEOUT_S = 5


def return_verdict(verdict):
    return [(MOVE_IMMEDIATE, 0, 0, 0, verdict), (EXIT, 0, 0, 0, 0)]


def drop_by_size(size):
    """A tc program."""
    return [(LOAD_WORD, 2, 1, 0, 0), (JUMP_IF_NOT_EQUAL_IMMEDIATE, 2, 0, 2, size + 14),
            *return_verdict(TC_ACT_SHOT), *return_verdict(-1)]


@contextlib.contextmanager
def run_commands(host, addition, removal):
    host.run_shell(addition)
    yield
    host.run_shell(removal)


@contextlib.contextmanager
def hold_link(create_link, *arguments):
    link = create_link(*arguments)
    yield
    os.close(link)


def attach_lookup_program(host):
    program = load_program(BPF_PROG_TYPE_SK_LOOKUP, [
        # bpf_sk_lookup::protocol.
        (LOAD_WORD, 2, 1, 12, 0), (JUMP_IF_NOT_EQUAL_IMMEDIATE, 2, 0, 2, socket.IPPROTO_UDP),
        *return_verdict(SK_DROP), *return_verdict(1)], BPF_SK_LOOKUP)
    with host.enter_namespace(), open("/proc/thread-self/ns/net") as namespace:
        return call_bpf(BPF_LINK_CREATE,
                        struct.pack("III", program, namespace.fileno(), BPF_SK_LOOKUP))


def list_device_hooks(guest):
    """Yields the device, the hook, the direction that it sees and the size of the IP packets."""
    for device, size, ingress_direction in ((guest.port, INNER_SIZE, SENT),
                                            (guest.host.get_vxlan_name(guest.vni), INNER_SIZE,
                                             RECEIVED),
                                            ("eth0", OUTER_SIZE, RECEIVED)):
        yield device, "ingress", ingress_direction, size
        yield device, "egress", 1 - ingress_direction, size


def needs_detour(guest, device, hook):
    """Only overlayd can lead frames through the egress filters of a VXLAN device."""
    return (device, hook) == (guest.host.get_vxlan_name(guest.vni), "egress")


def add_tc_filter(host, device, hook, direction, size):
    return f"tc {hook} of {device}", direction, run_commands(
        host, f"tc qdisc replace dev {device} clsact; tc filter add dev {device} {hook} "
        f"priority 7 bpf bytecode '4,128 0 0 0,21 0 1 {size + 14},6 0 0 1,6 0 0 0' "
        "action mirred egress redirect dev sink",
        f"tc filter delete dev {device} {hook} priority 7")


def list_announced_drops(guest, peer):
    """Yields a name, the direction that ends, and a context manager that has the drop."""
    host = guest.host

    def add_chain(family, hook, direction, size):
        return f"nft {family} {hook}", direction, run_commands(
            host, f"nft 'table {family} t {{ chain c {{ type filter hook {hook} priority 7; "
            f"ip length {size} drop; }}; }}'", f"nft delete table {family} t")

    for hook, direction in IP_HOOKS.items():
        yield add_chain("inet", hook, direction, INNER_SIZE if hook == "forward" else OUTER_SIZE)
    for hook in ("prerouting", "forward", "postrouting"):
        yield add_chain("bridge", hook, SENT, INNER_SIZE)
        yield add_chain("ip", hook, RECEIVED, INNER_SIZE)
    yield add_chain("inet", f"ingress device {guest.port}", SENT, INNER_SIZE)
    for device, hook, direction, size in list_device_hooks(guest):
        yield add_chain("netdev", f"{hook} device {device}", direction, size)
        if not needs_detour(guest, device, hook):
            yield add_tc_filter(host, device, hook, direction, size)
    for name, direction, selector in (("out", SENT, f"dst {peer.address}"),
                                      ("in", RECEIVED, f"src {peer.address}")):
        yield f"IPsec policy {name}", direction, run_commands(
            host, f"ip xfrm policy add {selector} dir {name} action block", "ip xfrm policy flush")
        yield f"IPsec default {name}", direction, run_commands(
            host, f"ip xfrm policy add proto tcp src 0/0 dst 0/0 dir {name}; "
            f"ip xfrm policy setdefault {name} block",
            f"ip xfrm policy setdefault {name} accept; ip xfrm policy flush")
    yield "isolated ports", SENT, run_commands(host, *(
        "; ".join(f"bridge link set dev {device} isolated {state}"
                  for device in (guest.port, host.get_vxlan_name(guest.vni)))
        for state in ("on", "off")))
    yield "port state", SENT, run_commands(host, f"bridge link set dev {guest.port} state 0",
                                           f"bridge link set dev {guest.port} state 3")


def list_delayed_drops(guest, peer):
    host = guest.host
    for number, (hook, direction) in enumerate(IP_HOOKS.items()):
        rule = (f"{hook.upper()} -t mangle -m length --length "
                f"{INNER_SIZE if hook == 'forward' else OUTER_SIZE} -j DROP")
        yield f"iptables-legacy {hook}", direction, run_commands(
            host, f"iptables-legacy -A {rule}", f"iptables-legacy -D {rule}")
        yield f"netfilter BPF {hook}", direction, hold_link(
            attach_netfilter_program, host, socket.AF_INET, number, 77, return_verdict(NF_DROP))
    for device, hook, direction, size in list_device_hooks(guest):
        yield f"tcx {hook} of {device}", direction, hold_link(
            attach_program, host, device, BPF_PROG_TYPE_SCHED_CLS,
            BPF_TCX_INGRESS if hook == "ingress" else BPF_TCX_EGRESS, drop_by_size(size))
        if needs_detour(guest, device, hook):
            yield add_tc_filter(host, device, hook, direction, size)
        if hook == "ingress":
            yield f"XDP of {device}", direction, hold_link(
                attach_program, host, device, BPF_PROG_TYPE_XDP, BPF_XDP, return_verdict(XDP_DROP))
    yield "socket lookup", RECEIVED, hold_link(attach_lookup_program, host)
    yield "black hole", SENT, run_commands(host, f"ip route add blackhole {peer.address}",
                                           f"ip route delete blackhole {peer.address}")
    yield "input routing rule", RECEIVED, run_commands(
        host, "ip rule add priority 9 table local; ip rule delete priority 0; "
        "ip rule add priority 8 iif eth0 ipproto udp dport 4789 blackhole",
        "ip rule delete priority 8")
    yield "routing rule", SENT, run_commands(
        host, "ip rule add ipproto udp dport 4789 prohibit", "ip rule delete prohibit")


def run_trial(fleet, is_control):
    # The classifier decapsulates no packet with an unverified checksum.
    host, peer = fleet.create_hosts(2, Layout(vxlan_options=Layout.vxlan_options + " noudpcsum"))
    guests = [LinuxGuest(host), LinuxGuest(peer)]
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1; ip link add sink type veth")
    for guest, other in (guests, guests[::-1]):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    sockets = [open_udp_socket(guest, guest.ipv4) for guest in guests]
    fleet.apply_inventory()
    if not is_control:
        start_as_service_user(host)
        host.take_over()

    def count_delivered(direction, wait_s=0.02):
        sender, receiver = sockets[direction], sockets[1 - direction]
        payload = os.urandom(PAYLOAD_SIZE)
        for _ in range(3):
            sender.sendto(payload, receiver.getsockname())
        time.sleep(wait_s)
        return read_datagrams(receiver).count(payload)

    def takes_fastest_path():
        if is_control:
            return count_delivered(SENT) == count_delivered(RECEIVED) == 3
        before = host.get_counters()
        is_delivered = count_delivered(SENT) == count_delivered(RECEIVED) == 3
        after = host.get_counters()
        return is_delivered and all(after.get(name, 0) - before.get(name, 0) >= 3
                                    for name in ("sent_bypass", "received_bypass"))

    def applies_at_once(_name, direction, drop):
        if not is_control:
            host.daemon.send_signal(signal.SIGSTOP)
        with drop:
            is_dropped = count_delivered(direction) == 0
        if not is_control:
            host.daemon.send_signal(signal.SIGCONT)
        return is_dropped

    def has_reason():
        status = host.get_status()
        return (status["fast_path"]["receive_vxlan"]["reason"] or status["fast_path"]["slow_peers"]
                or any(port.get("path_reason") for port in status["ports"]))

    def applies_soon(name, direction, drop):
        # Without a reason, a frame can also be dropped because it happens to take the slow path.
        needs_reason = not is_control and name not in (
            f"{hook} of {device}" for hook in ("XDP", "tcx egress")
            for device in ("eth0", guests[0].port))
        with drop:
            return (poll_until(lambda: (not needs_reason or has_reason())
                               and count_delivered(direction) == 0, POLL_TIMEOUT_S)
                    and count_delivered(direction, 0.05) == 0)

    skipped_names, drop_count = [], 0
    for list_drops, applies in ((list_announced_drops, applies_at_once),
                                (list_delayed_drops, applies_soon)):
        for name, direction, drop in list_drops(guests[0], peer):
            wait_until(takes_fastest_path, f"the frames take the bypass before '{name}'", 30)
            drop_count += 1
            if not applies(name, direction, drop):
                skipped_names.append(name)
    wait_until(takes_fastest_path, "the frames take the bypass after the last drop", 30)
    return bool(skipped_names), f"of {drop_count} drops, frames skipped these: {skipped_names}"


run_scenario(run_trial, Fleet, timeout_s=300)
