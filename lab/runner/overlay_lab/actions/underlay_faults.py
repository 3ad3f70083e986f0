"""Faults of the underlay. Each is one fabric rule, and the history records that are true of it."""

import math
from dataclasses import dataclass, field
from typing import Annotated, Literal

from ..environment import gather_all
from ..errors import LabError
from ..json_socket import JsonObject
from ..processes import run_ip_commands
from ..schema import Ecn, Format, Message, Mtu, Share
from ..toml_reader import InvalidValue, Range
from .step import Context, Fault, Revert, Validation, describe_names, register_action

TUNNEL_CLASSES = ["tenant", "control"]
ALL_CLASSES = [*TUNNEL_CLASSES, "icmp", "other", "arp"]

Milliseconds = Annotated[float, Range(0, 60_000)]


@dataclass
class Rule:
    description: str
    match: JsonObject
    effect: JsonObject
    records: list[tuple[str, JsonObject]] = field(default_factory=list)


@dataclass(kw_only=True)
class RuleFault(Fault):
    """With `must_match`, a rule that affected no packet fails the run: it tested nothing."""

    must_match: bool = True

    def build_rule(self, context: Context) -> Rule:
        raise NotImplementedError

    async def complete_injection(self, context: Context, rule: Rule) -> None:
        """Runs after the rule is added."""

    async def inject(self, context: Context) -> Revert:
        rule, rule_id, fabric = self.build_rule(context), context.create_key(), context.lab.fabric
        records = [await context.open_record(name, **keys) for name, keys in rule.records]
        context.print_progress(rule.description)
        await fabric.set_rule(rule_id, rule.match, rule.effect)
        await self.complete_injection(context, rule)
        await context.synchronize()

        async def remove_rule() -> None:
            packet_count = sum(await context.exchange(await fabric.remove_rule(rule_id)))
            await context.close_records(*records)
            context.print_progress(f"end: {rule.description} ({packet_count:,} packets affected)")
            if self.must_match and packet_count == 0:
                raise LabError(f"'{rule.description}' affected no packet; set must_match = false "
                               "if that is acceptable")

        return remove_rule


@dataclass(kw_only=True)
class PairFault(RuleFault):
    """Applies between `from` and `to`, which default to all hosts."""

    from_: str | None = None
    to: str | None = None
    one_way: bool = False

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.check_selector(self.from_, "from")
        validation.check_selector(self.to, "to")

    def build_pair_rule(self, context: Context, description: str, match: JsonObject,
                        effect: JsonObject, records: dict[str, JsonObject]) -> Rule:
        sources, destinations = map(context.resolve_optional, (self.from_, self.to))
        pair = {"sources": sources, "destinations": destinations}
        return Rule(f"{description} {_describe_pair(sources, destinations, self.one_way)}",
                    {**pair, "both_directions": not self.one_way, **match}, effect,
                    [(name, {**pair, **keys}) for name, keys in records.items()])


def _describe_pair(sources: list[str] | None, destinations: list[str] | None, one_way: bool) -> str:
    if sources is None and destinations is None:
        return "everywhere"
    first, second = ("from", "to") if one_way else ("between", "and")
    return f"{first} {describe_names(sources)} {second} {describe_names(destinations)}"


def _list_cut_records(context: Context, sources: list[str],
                      destinations: list[str]) -> list[tuple[str, JsonObject]]:
    hosts = context.environment.fleet.hosts
    source_hosts, destination_hosts = ([name for name in names if name in hosts]
                                       for names in (sources, destinations))
    has_control = [len(source_hosts) < len(sources), len(destination_hosts) < len(destinations)]
    records: list[tuple[str, JsonObject]] = []
    if source_hosts and destination_hosts:
        records.append(("partition", {"sources": source_hosts, "destinations": destination_hosts}))
    if all(has_control):
        records.append(("controller_fault", {}))
    elif any(has_control):
        records.append(("controller_fault",
                        {"hosts": destination_hosts if has_control[0] else source_hosts}))
    return records


@register_action("partition")
@dataclass(kw_only=True)
class Partition(RuleFault):
    """`to` defaults to the other hosts. Both sides may name controllers and etcd members."""

    from_: str
    to: str | None = None
    one_way: bool = False

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.check_selector(self.from_, "from", allow_control=True)
        validation.check_selector(self.to, "to", allow_control=True)

    def build_rule(self, context: Context) -> Rule:
        sources = context.resolve_names(self.from_)
        destinations = context.resolve_optional(self.to) or _list_other_hosts(context, sources)
        return Rule(f"partition {_describe_pair(sources, destinations, self.one_way)}",
                    {"sources": sources, "destinations": destinations,
                     "both_directions": not self.one_way},
                    {"drop": True}, _list_cut_records(context, sources, destinations))


def _list_other_hosts(context: Context, names: list[str]) -> list[str]:
    excluded = set(names)
    return [name for name in context.environment.fleet.hosts if name not in excluded]


@register_action("isolate")
@dataclass(kw_only=True)
class Isolate(RuleFault):
    """A dead switch: the hosts reach nobody, each other included, and ARP gets no answer."""

    hosts: str

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.check_selector(self.hosts, "hosts")

    def build_rule(self, context: Context) -> Rule:
        names = context.resolve_names(self.hosts)
        return Rule(f"isolate {describe_names(names)}",
                    {"sources": names, "both_directions": True, "classes": ALL_CLASSES},
                    {"drop": True},
                    [("partition", {"sources": names,
                                    "drops_arp": context.environment.underlay.on_link}),
                     ("controller_fault", {"hosts": names})])

    async def complete_injection(self, context: Context, rule: Rule) -> None:
        """Expires the neighbor entries now, which Linux would do only after about 30 s."""
        environment = context.environment
        if environment.underlay.on_link:
            commands = [f"neighbor flush to {environment.fleet.hosts[name].address}"
                        for name in rule.match["sources"]]
            await gather_all((run_ip_commands(name, commands) for name in context.lab.hosts), 16)


@register_action("filter_port")
@dataclass(kw_only=True)
class FilterPort(PairFault):
    format: Format
    reject: bool = False

    def build_rule(self, context: Context) -> Rule:
        verb = "reject" if self.reject else "drop"
        return self.build_pair_rule(context, f"{verb} {self.format}", {"format": self.format},
                                    {verb: True}, {"port_filter": {"format": self.format}})


@dataclass(kw_only=True)
class PathFault(PairFault):
    paths: list[Annotated[int, Range(0)]] | None = None

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        path_count = len(validation.underlay.paths)
        if self.paths is not None and not (self.paths and max(self.paths) < path_count):
            raise InvalidValue(("paths",), f"expected path indexes from 0 to {path_count - 1}")

    def describe_paths(self) -> str:
        return "all paths" if self.paths is None else f"paths {self.paths}"


@register_action("black_hole")
@dataclass(kw_only=True)
class BlackHole(PathFault):
    """Some of the equal-cost paths discard every tunnel packet."""

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        if self.paths is None or len(set(self.paths)) == len(validation.underlay.paths):
            raise InvalidValue(("paths",), "expected some but not all paths; use a partition to "
                                           "cut all")

    def build_rule(self, context: Context) -> Rule:
        return self.build_pair_rule(context, f"black-hole {self.describe_paths()}",
                                    {"classes": TUNNEL_CLASSES, "paths": self.paths},
                                    {"drop": True}, {"black_hole": {}})


@register_action("delay")
@dataclass(kw_only=True)
class Delay(PathFault):
    extra_ms: Annotated[float, Range(0, 10_000)]
    format: Format | None = None

    def build_rule(self, context: Context) -> Rule:
        paths = context.environment.underlay.paths
        base_us = max(path.delay_us for path in paths)
        is_partial = self.format is not None or 0 < len(set(self.paths or [])) < len(paths)
        return self.build_pair_rule(
            context, f"delay {self.format or 'both formats'} on {self.describe_paths()} by "
            f"{self.extra_ms:g} ms",
            {"classes": TUNNEL_CLASSES, "paths": self.paths, "format": self.format},
            {"extra_delay_us": round(self.extra_ms * 1000)},
            {"delay": {"delay_ms": math.ceil(self.extra_ms + base_us / 1000),
                       "is_partial": is_partial}})


@register_action("set_mtu")
@dataclass(kw_only=True)
class SetMtu(PathFault):
    mtu: Mtu
    icmp: bool = False

    def build_rule(self, context: Context) -> Rule:
        return self.build_pair_rule(
            context, f"MTU {self.mtu} {'with' if self.icmp else 'without'} ICMP on "
            f"{self.describe_paths()}", {"classes": TUNNEL_CLASSES, "paths": self.paths},
            {"mtu": self.mtu, "icmp": self.icmp}, {})

    async def inject(self, context: Context) -> Revert:
        record = await context.open_record("mtu_change")
        remove_rule = await super().inject(context)
        await context.close_records(record)

        async def restore_mtu() -> None:
            record = await context.open_record("mtu_change")
            await remove_rule()
            await context.close_records(record)

        return restore_mtu


@register_action("mark_ecn")
@dataclass(kw_only=True)
class MarkEcn(PathFault):
    """The defaults are those of a congested router."""

    ecn: Ecn = "ce"
    matching: list[Ecn] = field(default_factory=lambda: ["ect0", "ect1"])
    probability: Share = 1.0

    def build_rule(self, context: Context) -> Rule:
        return self.build_pair_rule(
            context, f"mark {self.probability:.0%} of {', '.join(self.matching)} packets as "
            f"{self.ecn} on {self.describe_paths()}",
            {"classes": ["tenant"], "paths": self.paths, "ecn": self.matching,
             "probability": self.probability},
            {"set_ecn": self.ecn}, {"ecn_marking": {"ecn": self.ecn}})


@register_action("drop_packets", "duplicate_packets", "replay_packets", "forge_packets")
@dataclass(kw_only=True)
class PacketFault(PairFault):
    packets: Literal["control", "tenant", "all"] = "control"
    messages: list[Message] | None = None
    probability: Share = 1.0
    replay_after_ms: Annotated[int, Range(1, 60_000)] = 500

    def __post_init__(self) -> None:
        is_control_only = self.messages or self.action in ("replay_packets", "forge_packets")
        if is_control_only and self.packets != "control":
            raise InvalidValue(("packets",), "this step applies to control packets only")

    def build_rule(self, context: Context) -> Rule:
        verb = self.action.removesuffix("_packets")
        effect = {"replay_after_ms": self.replay_after_ms} if verb == "replay" else {verb: True}
        records: dict[str, JsonObject] = {}
        if self.packets != "control":
            records["packet_loss" if verb == "drop" else "duplication"] = {}
        if self.packets != "tenant" and verb == "drop":
            records["control_loss"] = {"probability": self.probability}
        return self.build_pair_rule(
            context, f"{verb} {self.probability:.0%} of {self.packets} packets",
            {"classes": TUNNEL_CLASSES if self.packets == "all" else [self.packets],
             "messages": self.messages, "probability": self.probability}, effect, records)


@register_action("forge_icmp")
@dataclass(kw_only=True)
class ForgeIcmp(PairFault):
    type: Literal["port_unreachable", "too_big"]
    probability: Share = 0.01

    def build_rule(self, context: Context) -> Rule:
        return self.build_pair_rule(context, f"forge ICMP {self.type}",
                                    {"classes": TUNNEL_CLASSES, "probability": self.probability},
                                    {"forge_icmp": self.type}, {})


@register_action("lag_updates")
@dataclass(kw_only=True)
class LagUpdates(RuleFault):
    hosts: str = "all"
    extra_ms: Milliseconds

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.check_selector(self.hosts, "hosts")

    def build_rule(self, context: Context) -> Rule:
        names = context.resolve_names(self.hosts)
        return Rule(f"delay controller updates to {describe_names(names)} by {self.extra_ms:g} ms",
                    {"sources": list(context.environment.fleet.controllers),
                     "destinations": names, "classes": ["other"]},
                    {"extra_delay_us": round(self.extra_ms * 1000)},
                    [("controller_fault", {"hosts": names})])
