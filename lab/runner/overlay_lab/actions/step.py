"""A timeline step: its common keys, its validation and the context in which it runs.

Every machine runs every step, in the same order and with the same random draws, and acts on its
own hosts. A barrier is identified by its step's key and its position within the step.
"""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from typing import Annotated, Any, Literal, TypeVar

from ..errors import LabError
from ..fleet import Fleet
from ..json_socket import JsonObject
from ..lab import Lab
from ..schema import Count, Format, Message, Seconds, Stream, UnderlayTable
from ..toml_reader import InvalidValue, Variants

ACTIONS: dict[str, type] = {}

Revert = Callable[[], Awaitable[None]]
StepType = TypeVar("StepType", bound=type)


def register_action(*names: str) -> Callable[[StepType], StepType]:
    def register(cls: StepType) -> StepType:
        ACTIONS.update(dict.fromkeys(names, cls))
        return cls
    return register


@dataclass
class Validation:
    """What steps are checked against, and what they need from the lab."""

    fleet: Fleet
    underlay: UnderlayTable
    streams: dict[str, Stream]
    fault_names: set[str] = field(default_factory=set)
    own_disk_hosts: set[str] = field(default_factory=set)
    fake_clock_hosts: set[str] = field(default_factory=set)
    uses_previous_release: bool = False

    def check_selector(self, text: str | None, key: str, allow_control: bool = False) -> list[str]:
        """Returns every name that the selector can resolve to."""
        if text is None:
            return []
        return self.fleet.parse_selector(text, (key,), allow_control).candidates

    def check_steps(self, steps: Iterable["Step"], key: str, allow_time: bool = False) -> None:
        for index, step in enumerate(steps):
            try:
                if step.at_s is not None and not allow_time:
                    raise InvalidValue(("at_s",), "only a step of the timeline itself may have it")
                if step.on is not None:
                    step.on.validate(self)
                step.validate(self)
            except InvalidValue as error:
                raise error.prefix_path(key, index) from error


@dataclass
class Trigger:
    event: Literal["frame", "format_switch", Message]
    from_: str | None = None
    to: str | None = None
    format: Format | None = None
    timeout_s: Seconds = 30.0

    def validate(self, validation: Validation) -> None:
        try:
            validation.check_selector(self.from_, "from")
            validation.check_selector(self.to, "to")
        except InvalidValue as error:
            raise error.prefix_path("on") from error


class Context:
    """One execution of one step."""

    def __init__(self, lab: Lab, key: str, open_faults: dict[str, Revert]) -> None:
        self.lab = lab
        self.environment = lab.environment
        self.key = key
        self.open_faults = open_faults
        self.random = random.Random(f"{lab.environment.options.seed}/{key}")
        self.has_begun = asyncio.Event()
        self._numbers = itertools.count()

    def create_key(self) -> str:
        return f"{self.key}/{next(self._numbers)}"

    def create_child(self) -> "Context":
        return Context(self.lab, self.create_key(), self.open_faults)

    def resolve_names(self, selector: str) -> list[str]:
        fleet = self.environment.fleet
        return fleet.parse_selector(selector, (), True).resolve_names(self.random)

    def resolve_optional(self, selector: str | None) -> list[str] | None:
        return None if selector is None else self.resolve_names(selector)

    async def exchange(self, value: Any) -> list[Any]:
        return await self.environment.machines.exchange(self.create_key(), value)

    async def synchronize(self) -> int:
        """A barrier. Returns the reference time at which the last machine reached it."""
        return int(max(await self.exchange(self.environment.get_time_ns())))

    async def run_on_leader(self, function: Callable[[], Awaitable[object]]) -> None:
        if self.environment.machines.is_leader:
            await function()
        await self.synchronize()

    async def open_record(self, record_type: str, **keys: Any) -> JsonObject:
        """Starts a history record that concerns all machines. Call it before acting."""
        time_ns = await self.synchronize()
        if not self.environment.machines.is_leader:
            return {}
        present_keys = {key: value for key, value in keys.items() if value is not None}
        return self.environment.add_record(record_type, time_ns, **present_keys)

    async def close_records(self, *records: JsonObject) -> None:
        """Call it once this machine's part of the action or its reversal is in force."""
        end_ns = await self.synchronize()
        for record in records:
            record["end_ns"] = end_ns

    def print_progress(self, message: str) -> None:
        self.environment.print_progress(message)


@dataclass(kw_only=True)
class Step:
    action: str
    at_s: Seconds | None = None
    after_s: Seconds = 0.0
    on: Trigger | None = None
    background: bool = False
    repeat: Count = 1

    def validate(self, validation: Validation) -> None:
        """Raises InvalidValue with a path relative to the step."""

    async def run(self, context: Context) -> None:
        raise NotImplementedError

    async def execute(self, context: Context) -> None:
        """Sets `context.has_begun` once a step that follows a background step may start."""
        for _ in range(self.repeat):
            await asyncio.sleep(self.after_s)
            if self.on is not None:
                await _wait_for_trigger(self.on, context)
            if not isinstance(self, Fault):
                context.has_begun.set()
            await self.run(context)


AnyStep = Annotated[Step, Variants("action", ACTIONS)]


@dataclass(kw_only=True)
class Fault(Step):
    """Lasts for `duration_s`. Without it, until an `end` step names it or the run ends."""

    duration_s: Seconds | None = None
    name: str | None = None

    def validate(self, validation: Validation) -> None:
        if self.name is not None:
            if self.duration_s is not None:
                raise InvalidValue(("name",), "a fault has either a name or a duration_s")
            validation.fault_names.add(self.name)

    async def inject(self, context: Context) -> Revert:
        """Returns once the fault is in force on every machine."""
        raise NotImplementedError

    async def run(self, context: Context) -> None:
        if self.name in context.open_faults:
            raise LabError(f"the fault '{self.name}' is already in force")
        revert = await self.inject(context)
        context.has_begun.set()
        if self.duration_s is not None:
            await asyncio.sleep(self.duration_s)
            await revert()
        elif self.name is not None:
            context.open_faults[self.name] = revert


async def _wait_for_trigger(trigger: Trigger, context: Context) -> None:
    rule_id = context.create_key()
    match: JsonObject = {"sources": context.resolve_optional(trigger.from_),
                         "destinations": context.resolve_optional(trigger.to),
                         "format": trigger.format, "limit": 1}
    if trigger.event == "frame":
        match["classes"] = ["tenant"]
    elif trigger.event == "format_switch":
        match["is_format_switch"] = True
    else:
        match["messages"] = [trigger.event]
    await context.lab.fabric.set_rule(rule_id, match, {"notify": True})
    await context.synchronize()
    context.has_begun.set()
    try:
        async with asyncio.timeout(trigger.timeout_s):
            event = await context.environment.machines.wait_for_value(rule_id)
    except TimeoutError as error:
        raise LabError(f"no {trigger.event} event within {trigger.timeout_s:g} s") from error
    context.print_progress(f"on the wire: {trigger.event} from {event['source']} to "
                           f"{event['destination']}")
    await context.lab.fabric.remove_rule(rule_id)


async def run_sequence(steps: Iterable[Step], context: Context) -> None:
    """Runs steps in order, and returns once the background steps among them have ended too."""
    async with asyncio.TaskGroup() as tasks:
        for step in steps:
            child = context.create_child()
            if step.background:
                tasks.create_task(step.execute(child))
                await child.has_begun.wait()
            else:
                await step.execute(child)


def describe_names(names: list[str] | None) -> str:
    if names is None:
        return "all hosts"
    if len(names) > 4:
        return f"{len(names)} hosts ({names[0]} ... {names[-1]})"
    return ", ".join(names)
