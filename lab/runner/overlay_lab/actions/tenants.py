"""Changes of the inventory, and of what guests do."""

import asyncio
from dataclasses import dataclass
from typing import Any

from ..environment import gather_all
from ..errors import LabError
from ..fleet import get_entry
from ..host_files import HostFiles
from ..json_socket import JsonObject
from ..schema import Tag, Vm, check_tags
from .step import Context, Fault, Revert, Step, Validation, describe_names, register_action

WAIT_OPTIONS = ("--wait", "--skip-absent", "--accept-mtu-reduction")
# After this many polls the guest starts anyway, and keeps trying to connect.
PORT_POLL_COUNT = 1000
PORT_POLL_INTERVAL_S = 0.002


async def change_inventory(context: Context, *arguments: str) -> None:
    """Runs one overlayctl change or, without arguments, applies the lab's whole inventory."""
    control_plane = context.lab.control_plane
    await context.run_on_leader(
        lambda: control_plane.check_overlayctl(*arguments, *WAIT_OPTIONS) if arguments
        else control_plane.apply_inventory(*WAIT_OPTIONS[:2]))
    await context.lab.synchronize_unmanaged_hosts()
    await context.synchronize()


async def _open_vm_records(context: Context, record_type: str, vms: list[Vm],
                           **keys: Any) -> list[JsonObject]:
    return [await context.open_record(record_type, vm=vm.name, **keys)
            for vm in vms if vm.guest == "generator"]


async def start_guest(context: Context, vm: Vm) -> None:
    """A guest starts once its own host has the port, whether or not its peers know of it."""
    if context.lab.inventory.get_port_type(vm) == "vhost-user":
        socket_path = HostFiles(vm.host).get_port_socket(vm.name)
        for _ in range(PORT_POLL_COUNT):
            if socket_path.exists():
                break
            await asyncio.sleep(PORT_POLL_INTERVAL_S)
    await context.lab.traffic.attach_vms([vm])


async def stop_guest(context: Context, vm: Vm) -> None:
    await context.lab.traffic.detach_vm(vm)
    await context.lab.guest_devices.delete_port(vm.host, context.lab.inventory.interfaces[vm.name])


async def _add_vms(context: Context, vms: list[Vm], *arguments: str) -> None:
    records = await _open_vm_records(context, "vm_added", vms)
    for vm in vms:
        vm.present = True
    await context.lab.guest_devices.create_devices(vms)
    await gather_all([change_inventory(context, *arguments), *(
        start_guest(context, vm) for vm in vms if context.environment.select_local([vm.host]))])
    await context.close_records(*records)


async def _remove_vms(context: Context, vms: list[Vm], *arguments: str) -> None:
    records = await _open_vm_records(context, "vm_removed", vms)
    await gather_all(stop_guest(context, vm) for vm in vms)
    for vm in vms:
        vm.present = False
    await change_inventory(context, *arguments)
    await context.close_records(*records)


@dataclass(kw_only=True)
class VmStep(Step):
    vm: str

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        get_entry(validation.fleet.vms, self.vm, ("vm",))

    def get_vm(self, context: Context, is_present: bool = True) -> Vm:
        vm = context.lab.inventory.vms[self.vm]
        if vm.present != is_present:
            raise LabError(f"{self.action}: {vm.name} is {'present' if vm.present else 'absent'}")
        return vm


@register_action("add_vm")
@dataclass(kw_only=True)
class AddVm(VmStep):
    async def run(self, context: Context) -> None:
        vm = self.get_vm(context, is_present=False)
        context.print_progress(f"add {vm.name} on {vm.host}")
        await _add_vms(context, [vm], *context.lab.inventory.list_add_arguments(vm))


@register_action("remove_vm")
@dataclass(kw_only=True)
class RemoveVm(VmStep):
    async def run(self, context: Context) -> None:
        context.print_progress(f"remove {self.vm}")
        await _remove_vms(context, [self.get_vm(context)], "vm", "remove", self.vm)


@register_action("set_tags")
@dataclass(kw_only=True)
class SetTags(VmStep):
    tags: list[Tag]

    def __post_init__(self) -> None:
        check_tags(self.tags)

    async def run(self, context: Context) -> None:
        vm = self.get_vm(context)
        context.print_progress(f"give {vm.name} {len(self.tags)} tags")
        records = await _open_vm_records(context, "tags_changed", [vm], tags=self.tags)
        vm.tags = self.tags
        await change_inventory(context, "vm", "set-tags", vm.name, *map(str, self.tags))
        await context.close_records(*records)


@register_action("stall_guest")
@dataclass(kw_only=True)
class StallGuest(VmStep, Fault):
    async def inject(self, context: Context) -> Revert:
        vm = self.get_vm(context)
        record = await context.open_record("guest_stall", vm=vm.name)
        context.print_progress(f"stall {vm.name}")
        await context.lab.traffic.send_vm_command("stall", vm)

        async def unstall_guest() -> None:
            context.print_progress(f"unstall {vm.name}")
            await context.lab.traffic.send_vm_command("unstall", vm)
            await context.close_records(record)

        return unstall_guest


@register_action("add_network", "remove_network")
@dataclass(kw_only=True)
class ChangeNetwork(Step):
    """Adds or removes a network together with its VMs."""

    network: str

    def validate(self, validation: Validation) -> None:
        get_entry(validation.fleet.networks, self.network, ("network",))

    async def run(self, context: Context) -> None:
        inventory = context.lab.inventory
        network = inventory.networks[self.network]
        is_added = self.action == "add_network"
        if network.present == is_added:
            raise LabError(f"{self.action}: {network.name} is "
                           f"{'present' if is_added else 'absent'}")
        network.present = is_added
        context.print_progress(f"{self.action.replace('_', ' ')} {network.name}, "
                               f"VNI {network.vni}")
        vms = [vm for vm in inventory.vms.values() if vm.network == network.name
               and vm.present != is_added and inventory.hosts[vm.host].present]
        if is_added:
            await _add_vms(context, vms)
        else:
            await _remove_vms(context, vms, "network", "remove", network.name, "--with-vms")


@register_action("add_hosts", "evict")
@dataclass(kw_only=True)
class ChangeHosts(Step):
    """add_hosts starts absent hosts, without VMs. evict removes hosts and their VMs."""

    hosts: str

    def validate(self, validation: Validation) -> None:
        validation.check_selector(self.hosts, "hosts")

    async def run(self, context: Context) -> None:
        lab, names = context.lab, context.resolve_names(self.hosts)
        is_added = self.action == "add_hosts"
        context.print_progress(f"{self.action.replace('_', ' ')}: {describe_names(names)}")
        for name in names:
            if lab.inventory.hosts[name].present == is_added:
                raise LabError(f"{self.action}: {name} is {'present' if is_added else 'absent'}")
            lab.inventory.hosts[name].present = is_added
        if is_added:
            await context.run_on_leader(lab.control_plane.apply_inventory)
            await lab.start_hosts(names)
            await context.synchronize()
            return
        for name in names:
            await context.open_record("host_evicted", host=name)
        await _remove_vms(context, lab.inventory.list_vms(names), "evict", *names)


@register_action("pause_stream", "resume_stream")
@dataclass(kw_only=True)
class ControlStream(Step):
    stream: str

    def validate(self, validation: Validation) -> None:
        get_entry(validation.streams, self.stream, ("stream",))

    async def run(self, context: Context) -> None:
        context.print_progress(f"{self.action.replace('_', ' ')} {self.stream}")
        await context.lab.traffic.send_to_all(self.action, name=self.stream)
        await context.synchronize()
