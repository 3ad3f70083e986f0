"""This machine's share of a running fleet, and the order in which it starts."""

import asyncio
import contextlib
import json
import signal
import time
from collections.abc import Iterable

from . import sandbox
from .control_plane import ControlPlane, StageSampler
from .disks import Disk
from .environment import Environment, gather_all
from .errors import LabError
from .fabric import Fabric
from .guest_devices import GuestDevices
from .hosts import HostNode
from .hypervisors import Hypervisors
from .inventory import Inventory
from .measures import CpuMeter, Measures, read_private_memory_mb
from .nodes import Node
from .phases import PhaseRecorder
from .processes import CommandResult, run_command
from .traffic import Traffic

AGENT_POLL_INTERVAL_S = 0.05
AGENT_TIMEOUT_S = 60
DISK_SAMPLE_INTERVAL_S = 0.25
HOST_DISK_MIB = 32
MAX_SAVED_STATUSES = 32
STATUS_TIMEOUT_S = 2
SHARED_DISK_MIB_PER_HOST = 8


class Lab:
    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.inventory = Inventory(environment.fleet, environment.underlay.mtu)
        self.control_plane = ControlPlane(environment, self.inventory)
        self.sampler = StageSampler(environment, self.control_plane)
        self.fabric = Fabric(environment)
        self.hypervisors = Hypervisors(environment.supervisor)
        self.traffic = Traffic(environment, self.inventory, self.hypervisors)
        self.guest_devices = GuestDevices(environment, self.inventory, self.hypervisors)
        self.measures = Measures()
        self.phases = PhaseRecorder(environment)
        self.hosts: dict[str, HostNode] = {}
        self._command_pids: dict[str, int] = {}
        self.has_restored_store = asyncio.Event()

    def get_local_hosts(self, names: Iterable[str]) -> list[HostNode]:
        return [self.hosts[name] for name in names if name in self.hosts]

    def get_local_nodes(self, names: Iterable[str]) -> list[Node]:
        nodes: dict[str, Node] = {**self.hosts, **self.control_plane.nodes}
        return [nodes[name] for name in names if name in nodes]

    async def start(self, own_disk_hosts: set[str], fake_clock_hosts: set[str], fps: float) -> None:
        """Returns once every present host is live and every guest is connected."""
        environment = self.environment
        fleet, machines = environment.fleet, environment.machines
        for name in environment.select_local([*fleet.hosts, *fleet.control_addresses]):
            sandbox.create_namespace(name)
        await asyncio.gather(self._create_hosts(own_disk_hosts, fake_clock_hosts),
                             self.control_plane.create_credentials(), self.fabric.start(fps))
        environment.print_progress(f"underlay ready for {len(self.hosts)} hosts on this machine")
        present_hosts = [name for name in self.hosts if fleet.hosts[name].present]
        await self.guest_devices.create_devices(self.inventory.list_vms(present_hosts))
        if machines.is_leader:
            await self.control_plane.start()
        await machines.exchange("control-plane-ready")
        environment.print_progress("etcd and controllers ready, inventory applied")
        start_s = time.monotonic()
        await self.start_hosts(present_hosts)
        await machines.exchange("hosts-ready")
        self.measures.cold_start_s = time.monotonic() - start_s
        environment.print_progress(f"hosts ready after {self.measures.cold_start_s:.1f} s")
        await self.traffic.attach_vms(self.inventory.list_vms(present_hosts))
        await self.traffic.wait_until_connected(len(present_hosts))
        await self.guest_devices.wait_until_forwarding(self.inventory.list_vms(present_hosts))
        await machines.exchange("guests-connected")
        environment.print_progress("guests connected")

    async def _create_hosts(self, own_disk_hosts: set[str], fake_clock_hosts: set[str]) -> None:
        environment = self.environment
        names = environment.select_local(environment.fleet.hosts)
        disk_directory = sandbox.WORK_DIRECTORY / "disks"
        shared_disk = Disk(disk_directory / "shared")
        disks = {name: Disk(disk_directory / name) for name in names if name in own_disk_hosts}
        await shared_disk.create(512 + SHARED_DISK_MIB_PER_HOST * len(names))
        await gather_all((disk.create(HOST_DISK_MIB) for disk in disks.values()), limit=8)
        for name in names:
            self.hosts[name] = HostNode(environment, environment.fleet.hosts[name], disks.get(name),
                                        shared_disk.directory, name in fake_clock_hosts)

    async def start_hosts(self, names: list[str]) -> None:
        hosts = self.get_local_hosts(names)
        await gather_all(host.start() for host in hosts)
        await gather_all(host.start_agent() for host in hosts if host.is_unmanaged
                         and host.release == "current" and host.host.has_agent)
        await self._run_sync(host for host in hosts if host.is_unmanaged and host.agent is None)
        for host in hosts:
            if host.is_unmanaged:
                host.record_live()
        await self.traffic.watch_events([host.name for host in hosts])

    async def reset_kernel(self, host: HostNode) -> None:
        """overlayd must have ended."""
        host.boot_count += 1
        host.has_booted.clear()
        if host.agent is not None:
            await host.agent.stop()
        await self.guest_devices.reset_kernel(host.name)

    async def boot_host(self, host: HostNode) -> None:
        """An unmanaged host is live once it has its forwarding entries."""
        if host.is_unmanaged:
            await (self._run_sync([host]) if host.agent is None else host.start_agent())
            await host.start()
        else:
            await gather_all([host.start(), *([] if host.agent is None else [host.start_agent()])])
        host.has_booted.set()

    async def synchronize_unmanaged_hosts(self) -> None:
        """Returns once this machine's unmanaged hosts have the inventory's forwarding entries."""
        hosts = [host for host in self.hosts.values()
                 if host.is_unmanaged and self.inventory.hosts[host.name].present]
        await self._run_sync(host for host in hosts if host.agent is None)
        await self._wait_for_agents({host.name for host in hosts if host.agent is not None})

    async def _run_sync(self, hosts: Iterable[HostNode]) -> None:
        for result in await gather_all(
                self.run_overlay_adopt(host, "sync", "--force") for host in hosts):
            result.require_success()

    async def _wait_for_agents(self, names: set[str]) -> None:
        """`overlayctl --wait` skips an agent that is between two controllers."""
        deadline_s = time.monotonic() + AGENT_TIMEOUT_S
        revision = None
        while names:
            # The operator's namespace may be on another machine.
            result = await run_command(
                [self.environment.get_program("overlayctl", "current"), "status", "--json"],
                min(names), self.control_plane.operator_environment)
            status = json.loads(result.require_success())
            revision = revision or int(status["revision"])
            names = {host["name"] for host in status["hosts"]
                     if host["name"] in names and not host["is_managed"] and not (
                         host["is_agent_connected"] and int(host["applied_revision"]) >= revision)}
            if names and time.monotonic() > deadline_s:
                raise LabError(f"the agent of {min(names)} has not applied revision {revision} "
                               f"after {AGENT_TIMEOUT_S} s")
            await asyncio.sleep(AGENT_POLL_INTERVAL_S if names else 0)

    async def run_overlay_adopt(self, host: HostNode, command: str, *options: str) -> CommandResult:
        result = await run_command(
            [self.environment.get_program("overlay-adopt", host.release), command,
             "--host", host.name, *options],
            host.name, self.control_plane.operator_environment,
            on_start=lambda pid: self._command_pids.update({host.name: pid}))
        self._command_pids.pop(host.name, None)
        log_path = self.environment.supervisor.log_directory / f"{host.name}.log"
        with log_path.open("a") as log:
            log.write(result.stdout + result.stderr)
        return result

    def list_host_processes(self) -> dict[str, tuple[int | None, int | None]]:
        """Returns the IDs of each host's overlayd and of its running overlay-adopt command."""
        return {name: (host.process.pid if host.process and host.process.is_running else None,
                       self._command_pids.get(name)) for name, host in self.hosts.items()}

    async def sample_disks_forever(self) -> None:
        """After a restore, the controller's status no longer shows which stage a host may be in."""
        await self.has_restored_store.wait()
        while True:
            for host in self.hosts.values():
                await host.sample_disk()
            await asyncio.sleep(DISK_SAMPLE_INTERVAL_S)

    async def measure_costs(self, meter: CpuMeter) -> None:
        """Call it while traffic still runs. It also saves some hosts' status next to their logs."""
        measures = self.measures
        for name, percentage in meter.read_percentages().items():
            if name in self.hosts:
                measures.load_cpu_percent.append(percentage)
            else:
                measures.other_cpu_percent[name] = percentage
        measures.private_memory_mb = [
            read_private_memory_mb(host.process) for host in self.hosts.values()
            if host.process is not None and host.process.is_running]

        async def save_status(host: HostNode) -> None:
            with contextlib.suppress(LabError, TimeoutError):
                async with asyncio.timeout(STATUS_TIMEOUT_S):
                    status = await host.query_daemon("status")
                measures.active_peers.append(len(status["peers"]))
                path = self.environment.supervisor.log_directory / f"{host.name}.status.json"
                path.write_text(json.dumps(status, indent=1))

        await gather_all(map(save_status, list(self.hosts.values())[:MAX_SAVED_STATUSES]), 4)

    def kill_nodes(self) -> None:
        """Frees the CPUs for the checkers."""
        for node in self.get_local_nodes([*self.hosts, *self.control_plane.nodes]):
            if node.process is not None:
                node.process.is_exit_expected = True
                node.process.send_signal(signal.SIGKILL)
        for host in self.hosts.values():
            if host.agent is not None:
                host.agent.is_exit_expected = True
                host.agent.send_signal(signal.SIGKILL)
