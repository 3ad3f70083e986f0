"""Live migrations."""

import asyncio
import dataclasses
import itertools
from collections.abc import Awaitable
from dataclasses import dataclass
from typing import Annotated

from ..environment import gather_all
from ..errors import LabError
from ..fleet import Fleet
from ..schema import Count, Vm
from ..toml_reader import InvalidValue, Range
from .step import Context, Step, Validation, describe_names, register_action
from .tenants import WAIT_OPTIONS, VmStep, change_inventory


def can_move(fleet: Fleet, vm: Vm, host_name: str) -> bool:
    """A VM keeps its type of port."""
    is_bridged = fleet.hosts[vm.host].build == "stock"
    return (vm.guest == "generator" and (is_bridged or vm.port == "vhost-user")
            and is_bridged == (fleet.hosts[host_name].build == "stock"))


def mark_movable(fleet: Fleet, vms: list[Vm], host_names: list[str], key: str) -> None:
    for vm, host_name in itertools.product(vms, host_names):
        if not can_move(fleet, vm, host_name):
            raise InvalidValue((key,), f"{vm.name} on {vm.host} cannot move to {host_name}: only a "
                               "generator's VM can, between vhost-user ports or between bridges")
    fleet.hypervisor_vms.update(vm.name for vm in vms)


async def move_vm(context: Context, vm: Vm, host_name: str, downtime_ms: float,
                  waits_for_agents: bool = True) -> None:
    lab, old_host_name = context.lab, vm.host
    # Such a move promises no order, and loses the frames of the downtime.
    if unmanaged_names := lab.inventory.unmanaged_hosts & {old_host_name, host_name}:
        raise LabError(f"{vm.name} cannot move to {host_name}, because {min(unmanaged_names)} is "
                       "not adopted")
    is_bridged = lab.inventory.get_port_type(vm) == "adopted"
    if (is_bridged and context.environment.select_local([old_host_name])
            and lab.hypervisors.find_process(vm.name, old_host_name) is None):
        raise LabError(f"{vm.name} is on a bridge, and can move only if a step of the scenario "
                       "file moves it too")
    old_interface = lab.inventory.interfaces[vm.name]
    arguments = ["vm", "move", vm.name, host_name,
                 *(["--interface", lab.inventory.rename_interface(vm)] if is_bridged else [])]
    record = await context.open_record("vm_moved", vm=vm.name, host=host_name)
    if waits_for_agents:
        await change_inventory(context, *arguments)
    else:
        await context.run_on_leader(
            lambda: lab.control_plane.check_overlayctl(*arguments, *WAIT_OPTIONS))
    if is_bridged:
        arriving_vms = [dataclasses.replace(vm, host=host_name)]
        await lab.guest_devices.create_devices(arriving_vms)
        await lab.guest_devices.wait_until_forwarding(arriving_vms)
    downtime = await context.open_record("guest_stopped", vm=vm.name)
    states = await context.exchange(await lab.traffic.detach_vm(vm))
    state = states[context.environment.get_machine_index(old_host_name)]
    vm.host = host_name
    await asyncio.sleep(downtime_ms / 1000)
    await lab.traffic.attach_vms([vm], state)
    await context.close_records(record, downtime)
    await lab.guest_devices.delete_port(old_host_name, old_interface)


@register_action("move_vm")
@dataclass(kw_only=True)
class MoveVm(VmStep):
    """A live migration. A draw of the VM's current host does nothing."""

    to: str
    downtime_ms: Annotated[float, Range(0, 60_000)] = 0.0

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        fleet = validation.fleet
        vm, selector = fleet.vms[self.vm], fleet.parse_selector(self.to, ("to",))
        if (selector.sample_size or len(selector.candidates)) != 1:
            raise InvalidValue(("to",), "expected one host")
        mark_movable(fleet, [vm], selector.candidates, "vm")

    async def run(self, context: Context) -> None:
        vm, (host_name,) = self.get_vm(context), context.resolve_names(self.to)
        if host_name == vm.host:
            return
        context.print_progress(f"move {vm.name} from {vm.host} to {host_name}")
        await move_vm(context, vm, host_name, self.downtime_ms)


@register_action("evacuate")
@dataclass(kw_only=True)
class Evacuate(Step):
    """Moves the VMs of `hosts` to those of `to` in turn, `parallel` at a time from each host."""

    hosts: str
    to: str
    parallel: Count = 4
    downtime_ms: Annotated[float, Range(0, 60_000)] = 0.0

    def validate(self, validation: Validation) -> None:
        fleet = validation.fleet
        sources = set(validation.check_selector(self.hosts, "hosts"))
        destinations = set(validation.check_selector(self.to, "to"))
        if sources & destinations:
            raise InvalidValue(("to",), f"{min(sources & destinations)} is also in hosts")
        mark_movable(fleet, [vm for vm in fleet.vms.values() if vm.host in sources],
                     sorted(destinations), "hosts")

    async def run(self, context: Context) -> None:
        names = context.resolve_names(self.hosts)
        destinations = itertools.cycle(context.resolve_names(self.to))

        def move_vms(host_name: str) -> Awaitable[object]:
            # Every machine must create the same contexts in the same order.
            return gather_all([move_vm(context.create_child(), vm, next(destinations),
                                       self.downtime_ms)
                               for vm in context.lab.inventory.list_vms([host_name])],
                              self.parallel)

        vm_count = len(context.lab.inventory.list_vms(names))
        context.print_progress(f"evacuate {vm_count} VMs from {describe_names(names)}")
        await gather_all([move_vms(name) for name in names])
        context.print_progress(f"evacuated {describe_names(names)}")
