"""A cloud that deletes, creates, tags and migrates VMs for as long as a timeline runs."""

import asyncio
import collections
import itertools
import random
import time
from dataclasses import dataclass
from typing import Annotated

from ..environment import gather_all
from ..errors import LabError
from ..fleet import draw_tags
from ..json_socket import JsonObject
from ..schema import Vm
from ..toml_reader import InvalidValue, Range
from .moves import can_move, move_vm
from .step import Context, Step, Validation, register_action
from .tenants import WAIT_OPTIONS, start_guest, stop_guest

# The changes of one interval share their barriers.
INTERVAL_S = 0.25
# Of this many VMs, one migrates, and two are deleted, created and tagged.
VM_STRIDE = 10
# A VM is left alone for this long, so that the checkers judge its frames between two changes.
REST_PERIOD_S = 8
MAX_DRAW_COUNT = 200
# In VMs.
MAX_FLOODED_NETWORK_SIZE = 100
RECORD_TYPES = {"add": "vm_added", "remove": "vm_removed", "set-tags": "tags_changed"}

Rate = Annotated[float, Range(0, 1000)]


class ChurnPlanner:
    """Draws the changes. Only machine 0 does, since they depend on when earlier ones have ended."""

    def __init__(self, context: Context, moved_names: list[str], changed_names: list[str]) -> None:
        self._fleet, self._inventory = context.environment.fleet, context.lab.inventory
        self._random: random.Random = context.random
        self._moved_vms = [self._inventory.vms[name] for name in moved_names]
        self._changed_vms = [self._inventory.vms[name] for name in changed_names]
        self._network_sizes = collections.Counter(vm.network for vm in self._inventory.vms.values())
        self._removed_vms: list[Vm] = []
        self._available_times: dict[str, float] = {}
        self._verbs = itertools.cycle(["remove", "add", "set-tags"])

    def release_vm(self, name: str) -> None:
        self._available_times[name] = time.monotonic() + REST_PERIOD_S

    def _is_available(self, vm: Vm) -> bool:
        return self._available_times.get(vm.name, 0) <= time.monotonic()

    def _draw_vm(self, vms: list[Vm], host_names: set[str] | None = None) -> Vm | None:
        for vm in self._random.sample(vms, min(len(vms), MAX_DRAW_COUNT)):
            if (vm.present and self._is_available(vm)
                    and (host_names is None or vm.host in host_names)):
                self._available_times[vm.name] = float("inf")
                return vm
        return None

    def _is_flooded_once_removed(self, vm: Vm) -> bool:
        """A generator keeps sending to a removed VM, and kernel VXLAN copies each such frame to
        every host of the network. On a large network that exceeds what the fabric carries."""
        return (bool(self._inventory.unmanaged_hosts)
                and self._network_sizes[vm.network] > MAX_FLOODED_NETWORK_SIZE)

    def draw_change(self) -> JsonObject | None:
        verb = next(self._verbs)
        if verb == "add":
            if added_vm := next(filter(self._is_available, self._removed_vms), None):
                self._removed_vms.remove(added_vm)
                self._available_times[added_vm.name] = float("inf")
                return {"verb": verb, "vm": added_vm.name}
            verb = "set-tags"
        if (vm := self._draw_vm(self._changed_vms)) is None:
            return None
        if verb == "remove" and not self._is_flooded_once_removed(vm):
            self._removed_vms.append(vm)
            return {"verb": verb, "vm": vm.name}
        return {"verb": "set-tags", "vm": vm.name,
                "tags": draw_tags(self._fleet.table.max_tags, self._random)}

    def draw_move(self) -> JsonObject | None:
        host_names = [name for name, host in self._inventory.hosts.items()
                      if host.present and name not in self._inventory.unmanaged_hosts]
        if (vm := self._draw_vm(self._moved_vms, set(host_names))) is None:
            return None
        targets = [name for name in host_names
                   if name != vm.host and can_move(self._fleet, vm, name)]
        if not targets:
            self.release_vm(vm.name)
            return None
        return {"verb": "move", "vm": vm.name, "host": self._random.choice(targets)}


async def _apply_changes(context: Context, changes: list[JsonObject]) -> None:
    """Machine 0 has opened each change's record before it sent `changes` to the others."""
    lab = context.lab

    async def change_guest(change: JsonObject) -> None:
        vm = lab.inventory.vms[change["vm"]]
        vm.present = change["verb"] != "remove"
        vm.tags = change.get("tags", vm.tags)
        if change["verb"] == "remove":
            await stop_guest(context, vm)
        elif change["verb"] == "add":
            await lab.guest_devices.create_devices([vm])

    async def change_inventory(change: JsonObject) -> None:
        vm = lab.inventory.vms[change["vm"]]
        arguments = (lab.inventory.list_add_arguments(vm) if change["verb"] == "add" else
                     ["vm", change["verb"], vm.name, *map(str, change.get("tags", []))])
        await lab.control_plane.check_overlayctl(*arguments, *WAIT_OPTIONS)

    await gather_all(map(change_guest, changes))
    await context.synchronize()
    added_vms = [lab.inventory.vms[change["vm"]] for change in changes if change["verb"] == "add"]
    await gather_all([
        *(map(change_inventory, changes) if context.environment.machines.is_leader else []),
        *(start_guest(context, vm) for vm in added_vms
          if context.environment.select_local([vm.host]))])


@register_action("churn")
@dataclass(kw_only=True)
class Churn(Step):
    """Runs until an `end` step gives its `name`. It changes only VMs that no stream names."""

    name: str
    changes_per_s: Rate = 0.0
    moves_per_s: Rate = 0.0
    downtime_ms: Annotated[float, Range(0, 60_000)] = 0.0

    def validate(self, validation: Validation) -> None:
        fleet = validation.fleet
        if not self.background:
            raise InvalidValue(("background",), "churn runs until an end step, so it must be true")
        for host in fleet.hosts.values():
            if host.build == "stock" and not (host.has_agent and host.release == "current"):
                raise InvalidValue(("action",), f"churn needs an agent on {host.name}")
        validation.fault_names.add(self.name)
        stream_vms = {name for stream in validation.streams.values()
                      for name in (stream.source, stream.destination)}
        names = [vm.name for vm in fleet.vms.values()
                 if vm.guest == "generator" and vm.name not in stream_vms
                 and (vm.port == "vhost-user" or fleet.hosts[vm.host].build == "stock")]
        self._moved_names = names[::VM_STRIDE]
        self._changed_names = names[1::VM_STRIDE] + names[2::VM_STRIDE]
        fleet.hypervisor_vms.update(self._moved_names, self._changed_names)

    async def run(self, context: Context) -> None:
        if self.name in context.open_faults:
            raise LabError(f"the churn '{self.name}' is already running")
        stop_request, has_ended = asyncio.Event(), asyncio.Event()

        async def end_churn() -> None:
            stop_request.set()
            await has_ended.wait()

        context.open_faults[self.name] = end_churn
        context.print_progress(f"churn: {self.changes_per_s:g} changes and {self.moves_per_s:g} "
                               "moves a second")
        change_count, move_count = await self._run_intervals(context, stop_request)
        context.print_progress(f"churn ended after {change_count} changes and {move_count} moves")
        context.lab.measures.churn = {"change_count": change_count, "move_count": move_count}
        has_ended.set()

    async def _run_intervals(self, context: Context, stop_request: asyncio.Event
                             ) -> tuple[int, int]:
        """Returns the numbers of changes and of moves."""
        environment = context.environment
        planner = ChurnPlanner(context, self._moved_names, self._changed_names)
        is_leader, start_s = environment.machines.is_leader, time.monotonic()
        due_counts, counts = [0, 0], [0, 0]

        async def run_changes(child: Context, changes: list[JsonObject],
                              records: list[JsonObject]) -> None:
            await _apply_changes(child, changes)
            await child.close_records(*records)
            for change in changes:
                planner.release_vm(change["vm"])

        async def run_move(child: Context, move: JsonObject) -> None:
            await move_vm(child, context.lab.inventory.vms[move["vm"]], move["host"],
                          self.downtime_ms, waits_for_agents=False)
            planner.release_vm(move["vm"])

        def draw_interval() -> list[list[JsonObject]]:
            drawn: list[list[JsonObject]] = []
            for index, (rate, draw) in enumerate(((self.changes_per_s, planner.draw_change),
                                                  (self.moves_per_s, planner.draw_move))):
                count = int(rate * (time.monotonic() - start_s)) - due_counts[index]
                due_counts[index] += count
                drawn.append([item for _ in range(count) if (item := draw())])
            return drawn

        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(INTERVAL_S if is_leader else 0)
                drawn = draw_interval() if is_leader and not stop_request.is_set() else None
                records = [environment.add_record(
                    RECORD_TYPES[change["verb"]], environment.get_time_ns(),
                    **{key: value for key, value in change.items() if key != "verb"})
                    for change in (drawn[0] if drawn else [])]
                if (drawn := (await context.exchange(drawn))[0]) is None:
                    break
                changes, moves = drawn
                counts = [counts[0] + len(changes), counts[1] + len(moves)]
                if changes:
                    tasks.create_task(run_changes(context.create_child(), changes, records))
                for move in moves:
                    tasks.create_task(run_move(context.create_child(), move))
        return counts[0], counts[1]
