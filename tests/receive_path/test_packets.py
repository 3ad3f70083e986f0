"""One table of packets gives the same frames and counters on every path of an adopted host."""

import functools
import os
import struct
from dataclasses import dataclass, field

from harness import TapGuest, wait_until
from harness.guest import BROADCAST_MAC
from packets import (
    CE, ECT0, ECT1, Injector, KERNEL_PORT, LANE_PORT, MARKER, NOT_ECT, SYN, add_vlan_tag,
    build_frame, build_geneve_header, build_ipv4, build_ipv6, build_tag_option, build_tcp,
    build_udp, build_vxlan_header, get_counters, read_frames, wait_for_fast_path,
)

RULES = """default = "deny"
rules = [
  { source_tag = 11, action = "deny" },
  { source_tag = 10, destination_tag = 20, action = "allow" },
  { source_tag = 20, destination_tag = 10, action = "allow" },
]"""
# The underlay's MTU less the outer headers with one tag, and the inner headers.
MAX_IPV4_MSS = 1600 - 28 - 16 - 14 - 40


@dataclass
class Case:
    name: str
    packets: list
    # What the receiving guest gets. No other guest gets anything.
    frames: list
    is_admitted: bool
    counters: dict = field(default_factory=dict)


class Rig:
    """`receiver` is on the host under test. `managed` and `unmanaged` are allowed to send to it."""

    def __init__(self, fleet):
        self.host, managed_host, unmanaged_host = fleet.create_hosts(3)
        self.receiver, self.neighbor = TapGuest(self.host), TapGuest(self.host)
        self.other_tenant = TapGuest(self.host, vni=200, mac=self.receiver.mac)
        self.managed, self.unmanaged = TapGuest(managed_host), TapGuest(unmanaged_host)
        self.denied, self.untagged = TapGuest(unmanaged_host), TapGuest(unmanaged_host)
        tags = {self.receiver: [20], self.managed: [10, 12], self.unmanaged: [10]}
        tags[self.denied] = [10, 11]
        fleet.apply_inventory(RULES, {guest: f"tags = {value}" for guest, value in tags.items()})
        self.injector = Injector(self.host)

    def build_frame(self, sender, packet, destination_mac=None):
        return build_frame(destination_mac or self.receiver.mac, sender.mac, packet)


def build_mss_option(mss, padding=b""):
    return (padding + struct.pack("!BBH", 2, 4, mss)).ljust(8, b"\1")


def list_common_cases(rig, sender, wrap, max_mss):
    """`wrap` puts a frame of `sender` into its tunnel packet."""
    udp = build_udp(MARKER)

    def make_case(name, inner, expected=None, is_admitted=True, counters=None, **outer):
        frame = rig.build_frame(sender, inner)
        frames = [] if expected is False else [rig.build_frame(sender, expected or inner)]
        return Case(name, [wrap(frame, **outer)], frames, is_admitted, counters or {})

    def make_syn_case(name, build_packet, overhead=0, **option):
        syn, clamped = (
            build_packet(build_tcp(MARKER, SYN, build_mss_option(mss, **option)))
            for mss in (9000, max_mss - overhead if max_mss else 9000)
        )
        return make_case(name, syn, clamped, counters={"mss_clamped": 1} if max_mss else {})

    cases = [
        make_case("IPv4", build_ipv4(udp)),
        make_case("IPv6", build_ipv6(udp)),
        make_case("no outer checksum", build_ipv4(udp), has_checksum=False),
        make_case("IPv6 without an outer checksum", build_ipv6(udp), has_checksum=False),
        make_case("not IP", (0x88B6, MARKER)),
        make_case("inner options", build_ipv4(udp, options=b"\1" * 4)),
        make_case("inner fragment", build_ipv4(udp, fragment=0x2000)),
        make_case("small TCP", build_ipv4(build_tcp(MARKER)), has_checksum=False),
        make_case("large TCP", build_ipv4(build_tcp(MARKER * 100)), has_checksum=False),
        make_syn_case("SYN", build_ipv4),
        make_syn_case("SYN with an odd offset", build_ipv4, padding=b"\1"),
        make_syn_case("IPv6 SYN", build_ipv6, overhead=20),
        make_case("small MSS", build_ipv4(build_tcp(MARKER, SYN, build_mss_option(536)))),
        make_case(
            "authenticated SYN",
            build_ipv4(build_tcp(MARKER, SYN, struct.pack("!BBHBBH", 2, 4, 9000, 29, 4, 0))),
        ),
    ]
    # RFC 6040 section 4.2. A row is an inner field, and a column an outer one. None is a drop.
    results = [[0, 0, 0, None], [1, 1, 1, 3], [2, 1, 2, 3], [3, 3, 3, 3]]
    unused = {(NOT_ECT, ECT1), (NOT_ECT, ECT0), (NOT_ECT, CE), (ECT1, ECT0), (CE, ECT1)}
    for build_packet in (build_ipv4, build_ipv6):
        for inner, row in enumerate(results):
            for outer, result in enumerate(row):
                counters = {"ecn_unused": 1} if (inner, outer) in unused else {}
                cases.append(
                    make_case(
                        f"{build_packet.__name__} with ECN {inner} in {outer}",
                        build_packet(udp, ecn=inner),
                        result is not None and build_packet(udp, ecn=result),
                        not counters,
                        {**counters, **({"drop_ecn": 1} if result is None else {})},
                        ecn=outer,
                        has_checksum=False,
                    )
                )
    frame = rig.build_frame(sender, build_ipv4(udp))
    broadcast = rig.build_frame(sender, build_ipv4(udp), BROADCAST_MAC)
    for_neighbor = rig.build_frame(sender, build_ipv4(udp), rig.neighbor.mac)
    for_nobody = rig.build_frame(sender, build_ipv4(udp), "02:00:00:00:99:99")
    from_nobody = frame[:6] + bytes.fromhex("020000009999") + frame[12:]
    from_neighbor = rig.build_frame(rig.neighbor, build_ipv4(udp))
    packet, plain_packet = wrap(frame), wrap(frame, has_checksum=False)
    return cases + [
        Case("broadcast", [wrap(broadcast)], [broadcast], False, {"drop_policy": 1}),
        Case("denied destination", [wrap(for_neighbor)], [], False, {"drop_policy": 1}),
        Case("unknown VM", [wrap(for_nobody)], [], False, {"drop_unknown_destination": 1}),
        Case("unknown source", [wrap(from_nobody)], [], False, {"drop_unknown_source": 1}),
        Case("local source", [wrap(from_neighbor)], [], False, {"drop_unknown_source": 1}),
        Case("other network", [wrap(frame, vni=200)], [], False, {"drop_unknown_source": 1}),
        Case("truncated frame", [wrap(frame[:13])], [], False, {"drop_malformed": 1}),
        Case("wrong UDP checksum", [packet[:-1] + b"!"], [], False),
        Case("wrong IP checksum", [plain_packet[:18] + b"!" + plain_packet[19:]], [], False),
        Case("another host's Ethernet address", [b"\2\0\0\0\0\1" + plain_packet[6:]], [], False),
    ]


def list_vxlan_cases(rig, sender, source_port, max_mss):
    def wrap(frame, vni=100, peer=sender.host, reserved=0, **ip_fields):
        header = build_vxlan_header(vni, reserved)
        return rig.injector.build_packet(peer, header, frame, source_port, **ip_fields)

    inner = build_ipv4(build_udp(MARKER * 20))
    frame = rig.build_frame(sender, inner)
    other_host = (rig.managed if sender is rig.unmanaged else rig.unmanaged).host
    udp = wrap(frame)[34:]
    fragments = [
        build_frame(
            rig.injector.mac,
            "02:00:00:00:00:fe",
            build_ipv4((17, data), sender.host.address, rig.host.address, 0, field, b"", False),
        )
        for data, field in ((udp[:128], 0x2000), (udp[128:], 128 // 8))
    ]
    return list_common_cases(rig, sender, wrap, max_mss) + [
        Case("other host", [wrap(frame, peer=other_host)], [], False, {"drop_unknown_source": 1}),
        Case("reserved bit", [wrap(frame, reserved=0x100)], [frame], False),
        Case("outer options", [wrap(frame, options=b"\1" * 4)], [frame], True),
        Case("outer fragments", fragments, [frame], True),
    ]


def list_unmanaged_cases(rig, max_mss=0):
    def make_case(name, sender, inner, is_delivered, counters):
        frame = rig.build_frame(sender, inner)
        packet = rig.injector.build_packet(sender.host, build_vxlan_header(100), frame)
        return Case(name, [packet], [frame] * is_delivered, is_delivered, counters)

    inner = build_ipv4(build_udp(MARKER))
    return list_vxlan_cases(rig, rig.unmanaged, KERNEL_PORT, max_mss) + [
        make_case("VLAN tag", rig.unmanaged, add_vlan_tag(inner), True, {}),
        make_case("first rule denies", rig.denied, inner, False, {"drop_policy": 1}),
        make_case("default denies", rig.untagged, inner, False, {"drop_policy": 1}),
    ]


def list_geneve_cases(rig):
    own_option = build_tag_option(10, 12)

    def wrap(frame, vni=100, option=own_option, flags=0, source_port=LANE_PORT, **ip_fields):
        header = build_geneve_header(vni, option, flags)
        return rig.injector.build_packet(rig.managed.host, header, frame, source_port, **ip_fields)

    frame = rig.build_frame(rig.managed, build_ipv4(build_udp(MARKER)))
    critical_option = own_option + struct.pack("!HBB", 0x0101, 0x80, 0)
    packet = wrap(frame)
    return list_common_cases(rig, rig.managed, wrap, MAX_IPV4_MSS) + [
        Case("no option", [wrap(frame, option=b"")], [frame], True),
        Case("other tags", [wrap(frame, option=build_tag_option(10, 13))], [frame], False),
        Case(
            "denied tags",
            [wrap(frame, option=build_tag_option(10, 11))], [], False, {"drop_policy": 1},
        ),
        Case(
            "critical option",
            [wrap(frame, option=critical_option)], [], False, {"drop_unsupported_option": 1},
        ),
        Case("control flag", [wrap(frame, flags=0x80)], [], False, {"drop_control_invalid": 1}),
        Case("no lane's port", [wrap(frame, source_port=KERNEL_PORT)], [frame], False),
        Case("outer options", [wrap(frame, options=b"\1" * 4)], [frame], False),
        Case("wrong source port", [packet[:35] + b"\1" + packet[36:]], [], False),
    ]


def check_cases(rig, cases, has_fast_path, is_from_managed_peer):
    """The first case is an admitted one. A broadcast from its sender follows each case through
    overlayd, and so shows that the case has been handled."""
    (first_packet,) = cases[0].packets
    barrier = next(case for case in cases if case.name == "broadcast")

    def select_counters():
        return {
            name: value
            for name, value in get_counters(rig.host).items()
            if name.startswith("drop_") and name != "drop_receive_socket"
            or name in ("ecn_unused", "mss_clamped", "kernel_delivered")
        }

    failures = []
    is_open = False
    for case in cases:
        if has_fast_path and not is_open:
            send_packet = functools.partial(rig.injector.send_packet, first_packet)
            wait_for_fast_path(rig.host, rig.receiver, send_packet)
        is_open = case.is_admitted
        before = select_counters()
        for packet in case.packets + barrier.packets:
            rig.injector.send_packet(packet)
        frames = []
        expected_frames = case.frames + barrier.frames

        def has_all_frames():
            frames.extend(read_frames(rig.receiver))
            return len(frames) >= len(expected_frames)

        wait_until(has_all_frames, f"the frames of '{case.name}' arrive")
        if case.name == "local source" and is_from_managed_peer:
            # A managed sender's frame waits 2 s for tables that could move the VM to that sender.
            wait_until(lambda: select_counters()["drop_unknown_source"]
                       > before["drop_unknown_source"], "the frame is dropped", timeout_s=4)
        expected = {"drop_policy": 0, **case.counters}
        expected["drop_policy"] += 1
        if has_fast_path and case.is_admitted:
            expected["kernel_delivered"] = 1
        changes = {name: value - before[name] for name, value in select_counters().items()}
        changes = {name: change for name, change in changes.items() if change != 0}
        others = sum(map(read_frames, (rig.receiver, rig.neighbor, rig.other_tenant)), [])
        if sorted(frames) != sorted(expected_frames) or others or changes != expected:
            failures.append((case.name, [frame.hex() for frame in frames + others], changes))
    assert failures == []


def check_all_paths(rig, cases, is_from_managed_peer=False):
    def wait_for_path(path):
        wait_until(
            lambda: {port.get("path") for port in rig.host.get_status()["ports"]} == {path},
            f"the ports take the {path} path",
        )

    wait_for_path("bypass")
    check_cases(rig, cases, has_fast_path=True, is_from_managed_peer=is_from_managed_peer)
    rig.host.run_shell(
        "nft 'add table bridge guests; "
        "add chain bridge guests forward { type filter hook forward priority 0; }; "
        "add rule bridge guests forward udp dport 9 drop'"
    )
    wait_for_path("bridged")
    check_cases(rig, cases, has_fast_path=True, is_from_managed_peer=is_from_managed_peer)
    rig.host.write_config("fast_path = false")
    rig.host.hand_over()
    wait_for_path("slow")
    check_cases(rig, cases, has_fast_path=False, is_from_managed_peer=is_from_managed_peer)


def test_vxlan_from_an_unmanaged_peer_has_the_same_result_on_every_path(fleet):
    rig = Rig(fleet)
    fleet.adopt_hosts(rig.host)
    check_all_paths(rig, list_unmanaged_cases(rig))


def test_geneve_from_a_managed_peer_has_the_same_result_on_every_path(fleet):
    rig = Rig(fleet)
    fleet.adopt_hosts()
    fleet.roll_out("switched")
    # The sender's lease gives its paths their grants.
    os.write(rig.managed.descriptor, rig.build_frame(rig.managed, (0x88B6, bytes(46))))
    check_all_paths(rig, list_geneve_cases(rig), is_from_managed_peer=True)
