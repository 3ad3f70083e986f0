"""The fleet of a run: the scenario's explicit entries and those generated from the seed."""

import collections
import random
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

from .schema import FleetTable, HostsTable, Network, PolicyRule, Release, Vm
from .host_sets import Selector
from .toml_reader import InvalidValue, KeyPath

FIRST_GENERATED_VNI = 100_000
POLICY_TAG_COUNT = 4
OPERATOR = "operator"

T = TypeVar("T")


@dataclass
class Host:
    name: str
    index: int
    address: str
    rack: str
    build: str
    release: Release
    present: bool = True
    has_agent: bool = True


class Fleet:
    """Every host, network and VM that exists at any time in the run, as at its start."""

    def __init__(self, table: FleetTable, overrides: list[HostsTable], networks: list[Network],
                 vms: list[Vm], seed: int) -> None:
        self.table = table
        self.hosts = {host.name: host for host in _generate_hosts(table)}
        self.controllers = {f"controller{i}": f"10.255.0.{i + 1}" for i in range(table.controllers)}
        self.etcd_members = {f"etcd{i}": f"10.255.1.{i + 1}" for i in range(table.etcd_members)}
        self.control_addresses = {**self.controllers, **self.etcd_members, OPERATOR: "10.255.2.1"}
        self.groups: dict[str, list[str]] = collections.defaultdict(list)
        for host in self.hosts.values():
            self.groups[host.rack].append(host.name)
        self.groups = {"all": list(self.hosts), "controllers": list(self.controllers),
                       "etcd": list(self.etcd_members), **self.groups}
        self.networks: dict[str, Network] = {}
        self.vms: dict[str, Vm] = {}
        generator = random.Random(f"{seed}/fleet")
        self._apply_overrides(overrides, generator)
        self._generate_tenants(generator)
        self._add_networks(networks)
        self._add_vms(vms)
        self._assign_addresses(vms)
        self.interfaces = {name: f"vm{index}" for index, name in enumerate(self.vms)}
        # Those that get one of hypervisors.py on a bridge. The timeline's validation adds them.
        self.hypervisor_vms: set[str] = set()

    def parse_selector(self, text: str, path: KeyPath, allow_control: bool = False) -> Selector:
        try:
            selector = Selector(text, self.groups)
        except ValueError as error:
            raise InvalidValue(path, str(error)) from error
        for name in selector.candidates:
            if name not in self.hosts and not allow_control:
                raise InvalidValue(path, f"'{name}' is not a host")
        return selector

    def _apply_overrides(self, overrides: list[HostsTable], generator: random.Random) -> None:
        for index, override in enumerate(overrides):
            selector = self.parse_selector(override.select, ("hosts", index, "select"))
            for name in selector.resolve_names(generator):
                host = self.hosts[name]
                host.build = override.build or host.build
                host.release = override.release or host.release
                host.present = host.present if override.present is None else override.present
                host.has_agent = host.has_agent if override.agent is None else override.agent

    def _generate_tenants(self, generator: random.Random) -> None:
        table = self.table
        host_names = [host.name for host in self.hosts.values() if host.present]
        if table.vms and not host_names:
            raise InvalidValue(("fleet", "vms"), "no host is present")
        placements = [host_names] * table.spanning_networks
        vm_count = table.vms - len(host_names) * table.spanning_networks
        slots = [host_names[index % len(host_names)] for index in range(vm_count)]
        generator.shuffle(slots)
        for size in _draw_sizes(table.networks - table.spanning_networks, vm_count, generator):
            placements.append([slots.pop() for _ in range(size)])
        for index, placement in enumerate(placements):
            network = Network(f"n{index}", FIRST_GENERATED_VNI + index,
                              loss_repair=index < table.loss_repair_networks)
            enforces_policy = all(self.hosts[name].build != "stock" for name in placement)
            if (generator.random() < table.policy_share and enforces_policy
                    and index >= table.spanning_networks):
                network.rules = [PolicyRule(False, generator.randint(1, POLICY_TAG_COUNT))]
            self.networks[network.name] = network
            for host_name in placement:
                vm = Vm(f"vm{len(self.vms)}", network.name, host_name,
                        tags=draw_tags(table.max_tags, generator))
                self.vms[vm.name] = vm

    def _add_networks(self, networks: list[Network]) -> None:
        used_vnis = {network.vni for network in self.networks.values()}
        for index, network in enumerate(networks):
            if network.name in self.networks:
                raise InvalidValue(("networks", index, "name"), f"'{network.name}' is a duplicate")
            if network.present:
                if network.vni in used_vnis:
                    raise InvalidValue(("networks", index, "vni"), f"{network.vni} is a duplicate")
                used_vnis.add(network.vni)
            self.networks[network.name] = network

    def _add_vms(self, vms: list[Vm]) -> None:
        for index, vm in enumerate(vms):
            if vm.name in self.vms:
                raise InvalidValue(("vms", index, "name"), f"'{vm.name}' is a duplicate")
            network = get_entry(self.networks, vm.network, ("vms", index, "network"))
            host = get_entry(self.hosts, vm.host, ("vms", index, "host"))
            vm.present = vm.present and network.present and host.present
            self.vms[vm.name] = vm

    def _assign_addresses(self, explicit_vms: list[Vm]) -> None:
        """Numbers each network's VMs from 1, so that all tenants use the same addresses."""
        vm_counts: collections.Counter[str] = collections.Counter()
        owners: dict[tuple[str, str], str] = {}
        for vm in self.vms.values():
            vm_counts[vm.network] += 1
            number = vm_counts[vm.network].to_bytes(3, "big")
            vm.mac = vm.mac or "52:54:00:" + number.hex(":")
            vm.ip = vm.ip or "10." + ".".join(map(str, number))
            for key, address in (("mac", vm.mac), ("ip", vm.ip)):
                owner = owners.setdefault((vm.network, address), vm.name)
                if owner != vm.name:
                    raise InvalidValue(("vms", explicit_vms.index(vm), key),
                                       f"'{owner}' has {address} on the same network")


def get_entry(entries: dict[str, T], name: str, path: KeyPath) -> T:
    if name not in entries:
        raise InvalidValue(path, f"'{name}' is not defined")
    return entries[name]


def _generate_hosts(table: FleetTable) -> Iterable[Host]:
    for index in range(table.hosts):
        rack, position = divmod(index, table.rack_size)
        address = f"10.{64 + rack // 256}.{rack % 256}.{position + 1}"
        yield Host(f"h{index}", index, address, f"rack{rack}", table.build, table.release)


def _draw_sizes(network_count: int, vm_count: int, generator: random.Random) -> list[int]:
    """Most networks get one or two VMs; the remaining VMs follow a heavy tail."""
    if network_count == 0:
        return []
    pair_count = min(network_count, (vm_count - network_count) * 2 // 3)
    sizes = [2] * pair_count + [1] * (network_count - pair_count)
    weights = [1 / (rank + 10) for rank in range(max(1, network_count // 10))]
    for index in generator.choices(range(len(weights)), weights, k=vm_count - sum(sizes)):
        sizes[index] += 1
    return sizes


def draw_tags(max_count: int, generator: random.Random) -> list[int]:
    """The first tag comes from the small set that generated rules match."""
    count = min(max_count, generator.choice(
        [0, 0, 1, 1, 2, 3, generator.randint(0, max_count), max_count]))
    if count == 0:
        return []
    return [generator.randint(1, POLICY_TAG_COUNT),
            *generator.sample(range(POLICY_TAG_COUNT + 1, 2**32), count - 1)]
