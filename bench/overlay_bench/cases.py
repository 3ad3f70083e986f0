"""The rows of the comparison."""

import dataclasses
from typing import Any, Literal

# 7 small, 4 medium and 1 full-size frame: the simple IMIX.
SIZE_MIX = (64,) * 7 + (594,) * 4 + (1514,)


@dataclasses.dataclass(frozen=True)
class Setup:
    """One switch under one workload."""

    switch: Literal["overlayd", "ovs", "kernel", "vpp", "copy-limit"] = "overlayd"
    uplink: Literal["vhost-user", "udp", "af-xdp"] = "vhost-user"
    port: Literal["vhost-user", "tap", "adopted"] = "vhost-user"
    frame_sizes: tuple[int, ...] = (64,)
    vm_count: int = 2
    peer_count: int = 2
    # The host is at `switched`, and every other peer of the mirror accepts Geneve.
    is_mixed: bool = True
    # With `is_mixed`: all peers of the mirror do.
    has_only_geneve_peers: bool = False
    # iptables filters the host's input and, through br_netfilter, the bridges' frames.
    has_firewall: bool = False
    # The uplink between two hosts segments like a NIC, and its receiver runs GRO.
    has_wire_uplink: bool = False
    # Every network has that setting.
    has_loss_repair: bool = False
    # The flows are connections to 256 ports, and every other frame of each is a reply.
    has_replies: bool = False
    # Every network is stateful, with one rule for each of those ports. The kernel gets the same
    # security group in iptables.
    has_rules: bool = False
    worker_count: int = 1
    guest_thread_count: int = 2
    # See generator/cpu_placement.h.
    uses_nearest_cpus: bool = True
    workload: Literal["frames", "delay", "tcp", "ping", "stall"] = "frames"
    # What happens to the hosts during the workload "stall" or "delay".
    event: Literal["switch", "adoption", "handover", None] = None
    # A constant rate, at which only the forwarding process is charged. 0 saturates the switch.
    offered_fps: int = 0
    # For TCP: the guests' own CPU time is charged too.
    counts_guest_time: bool = True
    # Long enough for a switch that installs flows to see every one.
    min_warm_up_s: float = 0
    # Runs the build that --baseline names.
    is_baseline: bool = False
    # Open vSwitch's fastest settings for this workload; journal/benchmark.md has the search.
    ovs_settings: tuple[str, ...] = ("emc-insert-inv-prob=0",)

    def replace(self, **changes: Any) -> "Setup":
        return dataclasses.replace(self, **changes)


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    peer_name: str
    ours: Setup
    peer: Setup
    # By name: the further sides that run in each round.
    other_sides: tuple[tuple[str, Setup], ...] = ()


def _compare_with_ovs(name: str, ours: Setup) -> Case:
    peer_name = "OVS afxdp" if ours.uplink == "af-xdp" else "OVS-DPDK"
    peer = ours.replace(switch="ovs")
    if ours.uplink == "af-xdp" or ours.vm_count > 2:
        peer = peer.replace(ovs_settings=(*peer.ovs_settings, "tx-flush-interval=50"))
    if ours.peer_count > 2:
        # 400 peers need 26,000 datapath flows, and the limit starts at 10,000.
        peer = peer.replace(ovs_settings=(*peer.ovs_settings, "upcall/set-flow-limit 200000"),
                            min_warm_up_s=3)
    return Case(name, peer_name, ours, peer)


def _compare_with_vpp(name: str, ours: Setup) -> Case:
    return Case(name, "VPP", ours, ours.replace(switch="vpp", is_mixed=False))


def _compare_with_kernel(name: str, ours: Setup) -> Case:
    return Case(name, "kernel VXLAN", ours,
                ours.replace(switch="kernel", uplink="udp", port="tap", is_mixed=False))


def _compare_with_copy_limit(name: str, ours: Setup) -> Case:
    return Case(name, "copy limit", ours, ours.replace(switch="copy-limit", is_mixed=False))


def _list_adopted_variants(frames: Setup, wide_frames: Setup, tcp: Setup) -> list[Case]:
    """Two hosts use Geneve with tags unless a name ends in -vxlan."""
    streams = tcp.replace(vm_count=8)
    wire = tcp.replace(has_wire_uplink=True)
    stall = tcp.replace(workload="stall")
    setups = {
        "adopted-64-geneve": frames.replace(has_only_geneve_peers=True),
        "adopted-64-vxlan": frames.replace(is_mixed=False),
        "adopted-64-firewall": frames.replace(has_firewall=True),
        "adopted-400-peers-geneve": wide_frames.replace(has_only_geneve_peers=True),
        "adopted-400-peers-vxlan": wide_frames.replace(is_mixed=False),
        "adopted-400-peers-firewall": wide_frames.replace(has_firewall=True),
        "adopted-tcp-vxlan": tcp.replace(is_mixed=False),
        "adopted-tcp-firewall": tcp.replace(has_firewall=True),
        "adopted-tcp-wire": wire,
        "adopted-tcp-wire-vxlan": wire.replace(is_mixed=False),
        "adopted-tcp-8-streams-vxlan": streams.replace(is_mixed=False),
        "adopted-tcp-8-streams-wire": streams.replace(has_wire_uplink=True),
        "adopted-ping-vxlan": tcp.replace(workload="ping", is_mixed=False),
        "adopted-stall-switch": stall.replace(event="switch", is_mixed=False),
        "adopted-stall-adoption": stall.replace(event="adoption", is_mixed=False),
        "adopted-stall-handover": stall.replace(event="handover")}
    return [_compare_with_kernel(name, setup) for name, setup in setups.items()]


def _list_rule_cases(vhost: Setup, adopted: Setup) -> list[Case]:
    vhost, adopted = (setup.replace(has_replies=True, has_rules=True) for setup in (vhost, adopted))
    return [
        Case("rules-vhost-64", "overlayd without rules", vhost, vhost.replace(has_rules=False)),
        Case("rules-adopted-64", "overlayd without rules", adopted,
             adopted.replace(has_rules=False)),
        _compare_with_kernel("rules-adopted-64-iptables", adopted)]


def list_cases(has_vpp: bool = False) -> list[Case]:
    small = Setup()
    mix = small.replace(frame_sizes=SIZE_MIX)
    large = small.replace(frame_sizes=(1400,))
    wide = small.replace(vm_count=35, peer_count=400)
    single = small.replace(peer_count=1, is_mixed=False)
    udp_single = single.replace(uplink="udp")
    udp_wide = wide.replace(uplink="udp", is_mixed=False)
    # Four workers and their generator do not fit under one last-level cache, so neither side tries.
    parallel = small.replace(vm_count=8, peer_count=8, guest_thread_count=8,
                             uses_nearest_cpus=False)
    adopted = small.replace(uplink="udp", port="adopted")
    adopted_wide = wide.replace(uplink="udp", port="adopted")
    tcp = adopted.replace(workload="tcp", vm_count=1)
    vhost_tcp = tcp.replace(port="vhost-user", counts_guest_time=False)
    light = wide.replace(offered_fps=7500, min_warm_up_s=3)
    delay = small.replace(workload="delay")
    compare_with_userspace = _compare_with_vpp if has_vpp else _compare_with_ovs
    return [
        compare_with_userspace("vhost-64", small),
        compare_with_userspace("vhost-size-mix", mix),
        compare_with_userspace("vhost-1400", large),
        compare_with_userspace("vhost-400-peers", wide),
        Case("vhost-64-loss-repair", "overlayd without it", small.replace(has_loss_repair=True),
             small),
        compare_with_userspace("vhost-64-delay", delay),
        Case("vhost-64-delay-switch", "overlayd without a switch", delay.replace(event="switch"),
             delay),
        _compare_with_kernel("adopted-64", adopted),
        _compare_with_kernel("adopted-400-peers", adopted_wide),
        _compare_with_kernel("adopted-tcp", tcp),
        _compare_with_kernel("adopted-tcp-8-streams", tcp.replace(vm_count=8)),
        _compare_with_kernel("adopted-ping", tcp.replace(workload="ping")),
        *_list_adopted_variants(adopted, adopted_wide, tcp),
        *_list_rule_cases(small, adopted),
        _compare_with_kernel("vhost-tcp", vhost_tcp),
        _compare_with_kernel("vhost-tcp-af-xdp", vhost_tcp.replace(uplink="af-xdp")),
        _compare_with_copy_limit("roofline-64", small),
        _compare_with_copy_limit("roofline-size-mix", mix),
        _compare_with_copy_limit("roofline-1400", large),
        _compare_with_copy_limit("roofline-400-peers", wide),
        _compare_with_kernel("udp-1-peer", udp_single),
        _compare_with_kernel("udp-400-peers", udp_wide),
        _compare_with_kernel("udp-1-peer-tap-ports", udp_single.replace(port="tap")),
        _compare_with_kernel("udp-400-peers-tap-ports", udp_wide.replace(port="tap")),
        _compare_with_ovs("af-xdp-1-peer", single.replace(uplink="af-xdp")),
        _compare_with_ovs("af-xdp-400-peers", wide.replace(uplink="af-xdp")),
        _compare_with_kernel("tcp-stream", tcp.replace(port="tap", is_mixed=False)),
        _compare_with_kernel("light-load", light),
        _compare_with_kernel("light-load-udp", light.replace(uplink="udp")),
        Case("mixed-formats", "overlayd, all VXLAN", small, small.replace(is_mixed=False)),
        Case("4-workers", "overlayd, 1 worker", parallel.replace(worker_count=4), parallel),
    ]


def list_userspace_table(has_vpp: bool, has_baseline: bool) -> list[Case]:
    """The rows of docs/performance.md's table of vhost-user ports, with all their sides."""
    names = ("vhost-64", "vhost-size-mix", "vhost-1400", "vhost-400-peers", "vhost-tcp",
             "4-workers", "vhost-64-loss-repair", "vhost-64-delay", "vhost-64-delay-switch")
    cases_by_name = {case.name: case for case in list_cases(has_vpp)}
    rows = []
    for case in (cases_by_name[name] for name in names):
        sides = []
        if case.peer.switch == "vpp":
            ovs = _compare_with_ovs(case.name, case.ours)
            sides.append((ovs.peer_name, ovs.peer))
        # An earlier build's generator may lack the options of the other rows.
        if has_baseline and not case.ours.has_loss_repair and case.ours.workload != "delay":
            sides.append(("baseline", case.ours.replace(is_baseline=True)))
        rows.append(dataclasses.replace(case, other_sides=tuple(sides)))
    return rows
