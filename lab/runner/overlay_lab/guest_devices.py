"""Kernel devices of VMs: TAP ports, guest namespaces, and the bridges of unmanaged hosts."""

import asyncio
import json

from . import sandbox
from .environment import Environment, gather_all
from .errors import LabError
from .inventory import Inventory
from .processes import check_command, run_ip_commands
from .schema import Vm

VXLAN_OVERHEAD_BYTES = 50
PORT_MTU = 9202
BRIDGE_TIMEOUT_S = 30
POLL_INTERVAL_S = 0.1


def get_guest_namespace(vm_name: str) -> str:
    return f"guest-{vm_name}"


class GuestDevices:
    def __init__(self, environment: Environment, inventory: Inventory) -> None:
        self._environment = environment
        self._inventory = inventory
        self._bridges: set[tuple[str, int]] = set()

    async def create_devices(self, vms: list[Vm]) -> None:
        """Creates what the VMs on this machine need before a guest can attach."""
        commands: dict[str, list[str]] = {}
        vms = [vm for vm in vms if self._inventory.get_port_type(vm) != "vhost-user"
               and self._environment.select_local([vm.host])]
        for vm in vms:
            if vm.guest == "namespace":
                sandbox.create_namespace(get_guest_namespace(vm.name))
            commands.setdefault(vm.host, []).extend(self._list_port_commands(vm))
        await gather_all((run_ip_commands(*item) for item in commands.items()), limit=16)
        await gather_all(self._configure_guest(vm) for vm in vms if vm.guest == "namespace")

    def _list_port_commands(self, vm: Vm) -> list[str]:
        interface = self._environment.fleet.interfaces[vm.name]
        guest_device = f"name eth0 netns {get_guest_namespace(vm.name)} address {vm.mac}"
        is_unmanaged = self._inventory.get_port_type(vm) == "adopted"
        if is_unmanaged and vm.guest == "namespace":
            commands = [f"link add {interface} type veth peer {guest_device}"]
        else:
            commands = [f"tuntap add {interface} mode tap"]
        commands.append(f"link set {interface} mtu {PORT_MTU} up")
        if is_unmanaged:
            vni = self._inventory.networks[vm.network].vni
            # The address is the one that libvirt gives a port.
            commands += [*self._list_bridge_commands(vm.host, vni),
                         f"link set {interface} address fe{vm.mac[2:]} master br{vni}"]
        elif vm.guest == "namespace":
            # The TAP device stays in the host's namespace, where a restarted overlayd looks for it.
            commands.append(f"link add link {interface} {guest_device} type macvlan mode private")
        return commands

    def _list_bridge_commands(self, host_name: str, vni: int) -> list[str]:
        if (host_name, vni) in self._bridges:
            return []
        self._bridges.add((host_name, vni))
        address = self._inventory.hosts[host_name].address
        mtu = self._environment.underlay.mtu - VXLAN_OVERHEAD_BYTES
        return [f"link add br{vni} up type bridge stp_state 0 mcast_snooping 0",
                f"link add vxlan{vni} mtu {mtu} master br{vni} up type vxlan id {vni} "
                f"dstport 4789 local {address} nolearning"]

    async def wait_until_forwarding(self) -> None:
        """A bridge port forwards up to a second after its guest has opened the TAP device."""
        async def wait_for_host(host_name: str) -> None:
            interfaces = {self._environment.fleet.interfaces[vm.name]
                          for vm in self._inventory.list_vms([host_name]) if vm.guest != "external"}
            for _ in range(int(BRIDGE_TIMEOUT_S / POLL_INTERVAL_S)):
                ports = json.loads(await check_command(["bridge", "-json", "link"], host_name))
                if all(port["state"] == "forwarding" for port in ports
                       if port["ifname"] in interfaces):
                    return
                await asyncio.sleep(POLL_INTERVAL_S)
            raise LabError(f"a bridge port on {host_name} is not forwarding after "
                           f"{BRIDGE_TIMEOUT_S} s")

        await gather_all(map(wait_for_host, {host_name for host_name, _ in self._bridges}), 16)

    @staticmethod
    async def _configure_guest(vm: Vm) -> None:
        namespace = get_guest_namespace(vm.name)
        await run_ip_commands(namespace, [f"address add {vm.ip}/8 dev eth0", "link set lo up",
                                          f"link set eth0 mtu {vm.mtu} up"])
