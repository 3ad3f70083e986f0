"""The tables of a scenario file, apart from its timeline. docs/scenarios.md describes them."""

import ipaddress
import re
from dataclasses import dataclass, field
from typing import Annotated, Literal

from .toml_reader import InvalidValue, Range

Stage = Literal["legacy", "expanded", "switched", "committed", "contracted"]
Build = Literal["overlayd", "overlayd-vxlan", "overlayd-geneve"]
InitialBuild = Literal["overlayd", "overlayd-vxlan", "stock"]
Release = Literal["current", "previous"]
Uplink = Literal["udp", "vhost-user", "af-xdp"]
Format = Literal["vxlan", "geneve"]
Message = Literal["lease_request", "lease_reply", "marker", "marker_reply", "fence_request",
                  "fence_reply", "stage_notice", "receipt_request", "receipt_reply",
                  "witness_request", "witness_reply", "release_request", "release_reply",
                  "echo_request", "echo_reply", "move_batch", "move_flush_request",
                  "move_flush_reply"]
Ecn = Literal["not_ect", "ect0", "ect1", "ce"]
FrameKind = Literal["ipv4", "ipv4_no_df", "ipv6", "non_ip", "broadcast", "multicast", "fragments",
                    "tunnel", "spoofed"]

Seconds = Annotated[float, Range(0, 86400)]
Microseconds = Annotated[int, Range(0, 10_000)]
Share = Annotated[float, Range(0, 1)]
Weight = Annotated[float, Range(0)]
Count = Annotated[int, Range(1, 1_000_000)]
Rate = Annotated[float, Range(0, 1e9)]
Mtu = Annotated[int, Range(1200, 9216)]
FrameSize = Annotated[int, Range(14, 9216)]
Tag = Annotated[int, Range(0, 2**32 - 1)]

MAX_HOLD_MS = 5000.0
MAX_TAG_COUNT = 15
MAX_PATH_COUNT = 16
MAX_VLAN_COUNT = 2


def check_name(name: str) -> None:
    if not re.fullmatch(r"[a-z0-9][a-z0-9-]{0,31}", name):
        raise InvalidValue(("name",), f"'{name}' is not 1 to 32 lower-case letters, digits and "
                                      "hyphens")


def check_tags(tags: list[int]) -> None:
    if len(tags) > MAX_TAG_COUNT or len(set(tags)) < len(tags):
        raise InvalidValue(("tags",), f"expected at most {MAX_TAG_COUNT} distinct tags")


@dataclass
class FleetTable:
    hosts: Annotated[int, Range(1, 4000)]
    offline_hosts: Annotated[int, Range(0, 4000)] = 0
    vms: Annotated[int, Range(0, 200_000)] = 0
    networks: Annotated[int, Range(0, 200_000)] = 0
    spanning_networks: Annotated[int, Range(0, 100)] = 1
    loss_repair_networks: Annotated[int, Range(0, 200_000)] = 0
    policy_share: Share = 0.1
    max_tags: Annotated[int, Range(0, MAX_TAG_COUNT)] = MAX_TAG_COUNT
    rack_size: Annotated[int, Range(1, 250)] = 4
    build: InitialBuild = "overlayd"
    release: Release = "current"
    controller_release: Release = "current"
    uplink: Uplink = "udp"
    workers: Annotated[int, Range(1, 8)] = 1
    busy_poll_us: Annotated[int, Range(0, 1_000_000)] | None = None
    coalesce_us: Microseconds | None = None
    controllers: Annotated[int, Range(1, 9)] = 2
    etcd_members: Annotated[int, Range(1, 7)] = 1

    def __post_init__(self) -> None:
        self.spanning_networks = min(self.spanning_networks, self.networks)
        minimum = self.spanning_networks * (self.hosts - 1) + self.networks
        if self.vms < minimum:
            raise InvalidValue(("vms",), f"{self.networks} networks, {self.spanning_networks} of "
                                         f"them on every host, need at least {minimum} VMs")
        if self.vms > minimum and self.networks == self.spanning_networks:
            raise InvalidValue(("vms",), f"{self.vms - minimum} VMs have no network; raise "
                                         "fleet.networks")


@dataclass
class HostsTable:
    select: str
    build: InitialBuild | None = None
    release: Release | None = None
    present: bool | None = None
    # False: a stock host runs a single `overlay-adopt sync` after each change of the inventory.
    agent: bool | None = None


@dataclass
class PolicyRule:
    allow: bool
    source_tag: Tag | None = None
    destination_tag: Tag | None = None


@dataclass
class Network:
    name: str
    vni: Annotated[int, Range(1, 2**24 - 2)]
    rules: list[PolicyRule] = field(default_factory=list)
    default_deny: bool = False
    omit_tags_to_fit: bool = False
    loss_repair: bool = False
    present: bool = True

    def __post_init__(self) -> None:
        check_name(self.name)


@dataclass
class Vm:
    """The fleet fills in an empty `mac` or `ip` from the VM's index in its network."""

    name: str
    network: str
    host: str
    mac: str = ""
    ip: str = ""
    tags: list[Tag] = field(default_factory=list)
    guest: Literal["generator", "namespace", "external"] = "generator"
    port: Literal["vhost-user", "tap"] = "vhost-user"
    mtu: Annotated[int, Range(576, 9000)] = 1500
    background: bool = True
    present: bool = True

    def __post_init__(self) -> None:
        check_name(self.name)
        check_tags(self.tags)
        if self.mac:
            digits = re.sub(r"[-:.]", "", self.mac).lower()
            if not re.fullmatch(r"[0-9a-f][02468ace][0-9a-f]{10}", digits):
                raise InvalidValue(("mac",), f"'{self.mac}' is not a unicast MAC address")
            self.mac = bytes.fromhex(digits).hex(":")
        if self.ip:
            try:
                ipaddress.IPv4Address(self.ip)
            except ValueError as error:
                raise InvalidValue(("ip",), f"not an IPv4 address: {error}") from error
        if self.guest == "namespace":
            self.port = "tap"


@dataclass
class UnderlayPath:
    delay_us: Annotated[int, Range(0, 1_500_000)] = 0
    mtu: Mtu | None = None
    icmp: bool = True


@dataclass
class UnderlayTable:
    mtu: Mtu = 1600
    paths: list[UnderlayPath] = field(default_factory=lambda: [UnderlayPath()])
    on_link: bool = False
    threads: Annotated[int, Range(1, 32)] | None = None
    spin_us: Microseconds | None = None
    poll_interval_us: Microseconds | None = None
    link_batch_us: Microseconds | None = None
    ring_size: Annotated[int, Range(64, 32768)] | None = None

    def __post_init__(self) -> None:
        if not 1 <= len(self.paths) <= MAX_PATH_COUNT:
            raise InvalidValue(("paths",), f"expected 1 to {MAX_PATH_COUNT} paths")


@dataclass
class SizeWeight:
    size: FrameSize
    weight: Weight = 1.0


@dataclass
class KindWeights:
    ipv4: Weight | None = None
    ipv4_no_df: Weight | None = None
    ipv6: Weight | None = None
    non_ip: Weight | None = None
    broadcast: Weight | None = None
    multicast: Weight | None = None
    fragments: Weight | None = None
    tunnel: Weight | None = None
    spoofed: Weight | None = None


@dataclass
class BackgroundTable:
    fps: Rate
    burst: Count | None = None
    sizes: list[SizeWeight] | None = None
    flows_per_host: Count | None = None
    peers_per_vm: Count | None = None
    skew: Annotated[float, Range(0, 4)] | None = None
    kinds: KindWeights | None = None
    poll_interval_us: Microseconds | None = None


@dataclass
class Stream:
    name: str
    source: str
    fps: Rate
    destination: str | None = None
    kind: FrameKind = "ipv4"
    burst: Count | None = None
    sizes: list[SizeWeight] | None = None
    sweep: list[FrameSize] | None = None
    flows: Count | None = None
    address_pairs: Count | None = None
    start_s: Seconds | None = None
    stop_s: Seconds | None = None
    paused: bool | None = None
    exceeds_capacity: bool | None = None
    vlan_ids: list[Annotated[int, Range(1, 4094)]] | None = None
    ecn: Ecn | None = None

    def __post_init__(self) -> None:
        check_name(self.name)
        if len(self.vlan_ids or []) > MAX_VLAN_COUNT:
            raise InvalidValue(("vlan_ids",), f"expected at most {MAX_VLAN_COUNT} IDs")
        if self.kind == "non_ip" and self.ecn is not None:
            raise InvalidValue(("ecn",), "a non_ip stream has no ECN field")
        if self.kind in ("broadcast", "multicast"):
            if self.destination is not None:
                raise InvalidValue(("destination",), f"a {self.kind} stream has no destination")
        elif self.destination is None:
            raise InvalidValue((), "the key 'destination' is required")
        if self.destination == self.source:
            raise InvalidValue(("destination",), "it equals the source")
        if self.sweep is not None:
            if len(self.sweep) != 2 or self.sweep[0] > self.sweep[1] or self.sizes is not None:
                raise InvalidValue(("sweep",), "expected [first, last], ascending, without 'sizes'")


@dataclass
class Expectations:
    """Conditions for passing besides the promises. They keep a scenario from passing vacuously."""

    final_stage: Stage | None = None
    formats: list[Format] = field(default_factory=list)
    too_big_signals: bool = False
    ecn_changes: bool = False
    max_excused_loss: Annotated[int, Range(0)] | None = None
    max_fault_free_delay_ms: Annotated[float, Range(0)] = MAX_HOLD_MS
