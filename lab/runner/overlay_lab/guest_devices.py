"""Kernel devices of VMs: TAP ports, guest namespaces, and the bridges of unmanaged hosts."""

import asyncio
import collections
import json

from . import kernel_state, sandbox
from .environment import Environment, gather_all
from .errors import LabError
from .hypervisors import Hypervisors
from .inventory import Inventory
from .processes import check_command, run_ip_commands
from .schema import Vm

VXLAN_OVERHEAD_BYTES = 50
PORT_MTU = 9202
# Large enough that a generator which waits for a CPU loses nothing.
TAP_QUEUE_LENGTH = 32767
BRIDGE_TIMEOUT_S = 30
POLL_INTERVAL_S = 0.1


def get_guest_namespace(vm_name: str) -> str:
    return f"guest-{vm_name}"


class GuestDevices:
    def __init__(self, environment: Environment, inventory: Inventory,
                 hypervisors: Hypervisors) -> None:
        self._environment = environment
        self._inventory = inventory
        self._hypervisors = hypervisors
        self._bridges: set[tuple[str, int]] = set()
        # For each host, its guests' devices and their VMs.
        self._ports: dict[str, dict[str, Vm]] = collections.defaultdict(dict)
        self._host_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)

    async def create_devices(self, vms: list[Vm]) -> None:
        """Creates what the VMs on this machine need before a guest can attach."""
        vms_by_host: dict[str, list[Vm]] = collections.defaultdict(list)
        for vm in vms:
            if (self._inventory.get_port_type(vm) != "vhost-user"
                    and self._environment.select_local([vm.host])):
                vms_by_host[vm.host].append(vm)
        await gather_all((self._create_ports(*item) for item in vms_by_host.items()), limit=16)

    async def _create_ports(self, host_name: str, vms: list[Vm]) -> None:
        async with self._host_locks[host_name]:
            commands = []
            for vm in vms:
                interface = self._inventory.interfaces[vm.name]
                self._ports[host_name][interface] = vm
                commands += await self._create_device(vm, interface)
                commands += self._list_attach_commands(host_name, vm, interface)
            await run_ip_commands(host_name, commands)
        await gather_all(self._configure_guest(vm) for vm in vms if vm.guest == "namespace")

    async def _create_device(self, vm: Vm, interface: str) -> list[str]:
        """Returns the commands that remain to be run for it."""
        is_bridged = self._inventory.get_port_type(vm) == "adopted"
        if is_bridged and vm.name in self._environment.fleet.hypervisor_vms:
            await self._hypervisors.start_process(vm.name, vm.host, interface)
            return [f"link set {interface} txqueuelen {TAP_QUEUE_LENGTH}"]
        if vm.guest != "namespace":
            return [f"tuntap add {interface} mode tap"]
        sandbox.create_namespace(get_guest_namespace(vm.name))
        guest_device = f"name eth0 netns {get_guest_namespace(vm.name)} address {vm.mac}"
        if is_bridged:
            return [f"link add {interface} type veth peer {guest_device}"]
        # The TAP device stays in the host's namespace, where a restarted overlayd looks for it.
        return [f"tuntap add {interface} mode tap", f"link set {interface} mtu {PORT_MTU}",
                f"link add link {interface} {guest_device} type macvlan mode private"]

    def _list_attach_commands(self, host_name: str, vm: Vm, interface: str) -> list[str]:
        if self._inventory.hosts[host_name].build != "stock":
            return [f"link set {interface} mtu {PORT_MTU} up"]
        vni = self._inventory.networks[vm.network].vni
        # The address is the one that libvirt gives a port.
        return [*self._list_bridge_commands(host_name, vni),
                f"link set {interface} mtu {PORT_MTU} address fe{vm.mac[2:]} master br{vni}",
                f"link set {interface} up"]

    async def delete_port(self, host_name: str, interface: str) -> None:
        """Does what the end of a hypervisor does to a port on a bridge of this machine."""
        if self._inventory.hosts[host_name].build != "stock":
            return
        async with self._host_locks[host_name]:
            vm = self._ports[host_name].get(interface)
            if vm is None or vm.guest != "generator":
                return
            del self._ports[host_name][interface]
            if self._hypervisors.find_process(vm.name, host_name):
                await self._hypervisors.stop_process(vm.name, host_name)
            else:
                await run_ip_commands(host_name, [f"link delete {interface}"])

    async def reset_kernel(self, host_name: str) -> None:
        """Leaves the host as its cloud sets it up after a boot: with new VXLAN devices, and
        without a process, program, filter, forwarding entry or device of Overlay."""
        async with self._host_locks[host_name]:
            vnis = [vni for name, vni in self._bridges if name == host_name]
            await kernel_state.reset_host(host_name, list(self._ports[host_name]),
                                          [f"br{vni}" for vni in vnis],
                                          self._hypervisors.list_process_ids())
            await run_ip_commands(host_name,
                                  [self._format_vxlan_command(host_name, vni) for vni in vnis])

    def _list_bridge_commands(self, host_name: str, vni: int) -> list[str]:
        if (host_name, vni) in self._bridges:
            return []
        self._bridges.add((host_name, vni))
        return [f"link add br{vni} up type bridge stp_state 0 mcast_snooping 0",
                self._format_vxlan_command(host_name, vni)]

    def _format_vxlan_command(self, host_name: str, vni: int) -> str:
        address = self._inventory.hosts[host_name].address
        mtu = self._environment.underlay.mtu - VXLAN_OVERHEAD_BYTES
        return (f"link add vxlan{vni} mtu {mtu} master br{vni} up type vxlan id {vni} "
                f"dstport 4789 local {address} nolearning")

    async def wait_until_forwarding(self, vms: list[Vm]) -> None:
        """A bridge port forwards up to a second after its guest has opened the TAP device."""
        interfaces: dict[str, set[str]] = collections.defaultdict(set)
        for vm in vms:
            if (vm.guest != "external" and self._inventory.get_port_type(vm) == "adopted"
                    and self._environment.select_local([vm.host])):
                interfaces[vm.host].add(self._inventory.interfaces[vm.name])

        async def wait_for_host(host_name: str) -> None:
            for _ in range(int(BRIDGE_TIMEOUT_S / POLL_INTERVAL_S)):
                async with self._host_locks[host_name]:
                    ports = json.loads(await check_command(["bridge", "-json", "link"], host_name))
                if all(port["state"] == "forwarding" for port in ports
                       if port["ifname"] in interfaces[host_name]):
                    return
                await asyncio.sleep(POLL_INTERVAL_S)
            raise LabError(f"a bridge port on {host_name} is not forwarding after "
                           f"{BRIDGE_TIMEOUT_S} s")

        await gather_all(map(wait_for_host, interfaces), 16)

    @staticmethod
    async def _configure_guest(vm: Vm) -> None:
        namespace = get_guest_namespace(vm.name)
        await run_ip_commands(namespace, [f"address add {vm.ip}/8 dev eth0", "link set lo up",
                                          f"link set eth0 mtu {vm.mtu} up"])
