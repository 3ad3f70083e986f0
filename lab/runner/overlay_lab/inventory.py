"""The inventory that the operator intends at each moment of the run."""

import collections
import copy
from collections.abc import Iterable

from .fleet import Fleet
from .schema import Network, Vm
from .toml_writer import format_table


class Inventory:
    """Starts as the fleet. Every machine applies the timeline's changes to its own copy."""

    def __init__(self, fleet: Fleet, underlay_mtu: int) -> None:
        self._fleet = fleet
        self._underlay_mtu = underlay_mtu
        self.hosts = {name: copy.copy(host) for name, host in fleet.hosts.items()}
        self.networks = {name: copy.copy(network) for name, network in fleet.networks.items()}
        self.vms = {name: copy.copy(vm) for name, vm in fleet.vms.items()}
        self.unmanaged_hosts = {name for name, host in self.hosts.items() if host.build == "stock"}
        self.exempt_hosts: set[str] = set()
        self.interfaces = dict(fleet.interfaces)
        self._move_counts: collections.Counter[str] = collections.Counter()

    def list_vms(self, host_names: Iterable[str]) -> list[Vm]:
        names = set(host_names)
        return [vm for vm in self.vms.values() if vm.present and vm.host in names]

    def get_port_type(self, vm: Vm) -> str:
        return "adopted" if self.hosts[vm.host].build == "stock" else vm.port

    def list_add_arguments(self, vm: Vm) -> list[str]:
        """Returns the arguments with which overlayctl adds `vm`."""
        port_type = self.get_port_type(vm)
        return ["vm", "add", vm.name, "--network", vm.network, "--host", vm.host, "--mac", vm.mac,
                "--ip", vm.ip, "--mtu", str(vm.mtu), "--port", port_type,
                *(["--interface", self.interfaces[vm.name]] if port_type != "vhost-user" else []),
                *(["--tags", ",".join(map(str, vm.tags))] if vm.tags else [])]

    def rename_interface(self, vm: Vm) -> str:
        """Returns a new name, since overlayd can keep a moved VM's old device for a while."""
        self._move_counts[vm.name] += 1
        name = f"{self._fleet.interfaces[vm.name]}m{self._move_counts[vm.name]}"
        self.interfaces[vm.name] = name
        return name

    def format_file(self) -> str:
        tables = ["version = 1\n\n"]
        for host in self.hosts.values():
            if host.present:
                is_managed = host.name not in self.unmanaged_hosts
                tables.append(format_table(
                    {"name": host.name, "address": host.address, "rack": host.rack,
                     "managed": is_managed, "exempt": host.name in self.exempt_hosts or None,
                     "underlay_mtu": None if is_managed else self._underlay_mtu}, "[[host]]"))
        tables += [self._format_network(item) for item in self.networks.values() if item.present]
        tables += [self._format_vm(vm) for vm in self.vms.values() if vm.present]
        tables += map(self._format_offline_host, range(self._fleet.table.offline_hosts))
        return "".join(tables)

    def _format_offline_host(self, index: int) -> str:
        """The host never runs, and only makes the others' tables as large as in a larger fleet."""
        name, suffix = f"offline{index}", index.to_bytes(2, "big").hex(":")
        address = f"10.200.{index // 250}.{index % 250 + 1}"
        return format_table({"name": name, "address": address}, "[[host]]") + "".join(
            format_table({"name": f"{name}-n{network}", "network": f"n{network}", "host": name,
                          "mac": f"52:55:00:00:{suffix}"}, "[[vm]]")
            for network in range(self._fleet.table.spanning_networks))

    @staticmethod
    def _format_network(network: Network) -> str:
        rules = [{"source_tag": rule.source_tag, "destination_tag": rule.destination_tag,
                  "action": "allow" if rule.allow else "deny"} for rule in network.rules]
        return format_table({"name": network.name, "vni": network.vni, "rules": rules or None,
                             "default": "deny" if network.default_deny else None,
                             "omit_tags_to_fit": network.omit_tags_to_fit or None,
                             "loss_repair": network.loss_repair or None}, "[[network]]")

    def _format_vm(self, vm: Vm) -> str:
        port_type = self.get_port_type(vm)
        interface = None if port_type == "vhost-user" else self.interfaces[vm.name]
        return format_table({"name": vm.name, "network": vm.network, "host": vm.host,
                             "mac": vm.mac, "ip": vm.ip, "tags": vm.tags or None, "mtu": vm.mtu,
                             "port": port_type, "interface": interface}, "[[vm]]")
