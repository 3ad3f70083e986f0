"""Loads and validates a scenario file."""

import hashlib
import json
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any

from .actions.step import AnyStep, Validation
from .errors import ScenarioError
from .fleet import Fleet, get_entry
from .schema import (BackgroundTable, Expectations, FleetTable, HostsTable, Network, Seconds,
                     Stream, UnderlayTable, Vm)
from .toml_reader import Document, InvalidValue, Range, convert_table


@dataclass
class ScenarioTable:
    fleet: FleetTable
    version: Annotated[int, Range(1, 1)] = 1
    description: str = ""
    duration_s: Seconds = 0.0
    idle_measurement_s: Seconds = 0.0
    hosts: list[HostsTable] = field(default_factory=list)
    networks: list[Network] = field(default_factory=list)
    vms: list[Vm] = field(default_factory=list)
    underlay: UnderlayTable = field(default_factory=UnderlayTable)
    background: BackgroundTable | None = None
    streams: list[Stream] = field(default_factory=list)
    setup: list[AnyStep] = field(default_factory=list)
    timeline: list[AnyStep] = field(default_factory=list)
    expect: Expectations = field(default_factory=Expectations)


@dataclass
class Scenario:
    name: str
    table: ScenarioTable
    fleet: Fleet
    validation: Validation
    digest: str


def load_scenario(path: Path, seed: int, overrides: dict[str, Any] | None = None,
                  scale: float = 1.0) -> Scenario:
    """`overrides` replace values by dotted key. `scale` multiplies the fleet and its rates."""
    document = Document(path)
    overrides = overrides or {}
    try:
        table = convert_table(ScenarioTable, document.table)
        if overrides or scale != 1:
            table = _convert_overridden_table(document.table, overrides, scale)
        fleet = Fleet(table.fleet, table.hosts, table.networks, table.vms, seed)
        validation = Validation(fleet, table.underlay, _index_streams(table.streams, fleet))
        validation.check_steps(table.setup, "setup")
        validation.check_steps(table.timeline, "timeline", allow_time=True)
    except InvalidValue as error:
        raise document.locate_error(error) from error
    digest = hashlib.sha256(json.dumps([document.table, seed]).encode()).hexdigest()
    return Scenario(path.name, table, fleet, validation, digest)


def parse_override(text: str) -> tuple[str, Any]:
    """Parses KEY=VALUE. A VALUE that is not TOML is a string."""
    key, separator, value = text.partition("=")
    if not separator:
        raise ScenarioError(f"--set {text}: expected KEY=VALUE")
    try:
        return key.strip(), tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return key.strip(), value


def _convert_overridden_table(root: dict[str, Any], overrides: dict[str, Any],
                              scale: float) -> ScenarioTable:
    for name, key in (("fleet", "hosts"), ("fleet", "vms"), ("fleet", "networks"),
                      ("background", "fps")):
        if root.get(name, {}).get(key):
            root[name][key] = max(1, round(root[name][key] * scale))
    for step in root.get("timeline", []):
        for key in ("changes_per_s", "moves_per_s"):
            if key in step:
                step[key] *= scale
    for dotted_key, value in overrides.items():
        *parents, key = dotted_key.split(".")
        table = root
        for parent in parents:
            table = table.setdefault(parent, {})
            if not isinstance(table, dict):
                raise ScenarioError(f"command line: {dotted_key}: '{parent}' is not a table")
        table[key] = value
    try:
        return convert_table(ScenarioTable, root)
    except InvalidValue as error:
        raise ScenarioError(f"command line: {'.'.join(map(str, error.path))}: {error}") from error


def _index_streams(streams: list[Stream], fleet: Fleet) -> dict[str, Stream]:
    streams_by_name: dict[str, Stream] = {}
    for index, stream in enumerate(streams):
        if streams_by_name.setdefault(stream.name, stream) is not stream:
            raise InvalidValue(("streams", index, "name"), f"'{stream.name}' is a duplicate")
        for key, name in (("source", stream.source), ("destination", stream.destination)):
            path = ("streams", index, key)
            if name is not None and get_entry(fleet.vms, name, path).guest != "generator":
                raise InvalidValue(path, f"the guest of '{name}' is not a generator")
    return streams_by_name
