"""The processes and namespaces of one measurement."""

import asyncio
import dataclasses
import itertools
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

from overlay_lab import linux, sandbox
from overlay_lab.processes import Arguments, Process, Supervisor, check_command, run_ip_commands

from . import addressing
from .cases import Setup

UPLINK_INTERFACE = "uplink"
TAP_QUEUE_LENGTH = 8192

_trial_numbers = itertools.count()


@dataclasses.dataclass(frozen=True)
class Settings:
    bin_directory: Path
    baseline_directory: Path | None
    # The switch gets the last of these, and the generator those before.
    cpus: Sequence[int]
    uses_nearest_cpus: bool
    uses_hugepages: bool
    seconds: float
    window: int
    profile_directory: Path | None
    vpp_directory: Path | None
    searches_loss_free_rate: bool


@dataclasses.dataclass(frozen=True)
class Attachments:
    """How the generator reaches a switch: see open_device() in generator/frame_device.h."""

    guests: list[str]
    uplinks: list[str]
    options: Sequence[str] = ()


@dataclasses.dataclass(frozen=True)
class Measurement:
    # Frames that a host encapsulated plus frames that a host decapsulated, per second.
    fps: float
    core_count: float
    details: Mapping[str, float]

    @property
    def fps_per_core(self) -> float:
        return self.fps / self.core_count


class Trial:
    """An asynchronous context that stops its processes and removes its namespaces and files."""

    def __init__(self, settings: Settings, setup: Setup, seed: int) -> None:
        self.settings = settings
        self.setup = setup
        self.seed = seed
        self.name = f"t{next(_trial_numbers)}"
        self.directory = sandbox.WORK_DIRECTORY / self.name
        self.processes: list[Process] = []
        self.failures: asyncio.Queue[str] = asyncio.Queue()
        self.switch_cpus = list(settings.cpus[-setup.worker_count:])
        self.generator_cpus = list(settings.cpus[-setup.worker_count - 1::-1])
        self._supervisor = Supervisor(self.directory, self.failures.put_nowait)
        self._namespaces: list[str] = []

    async def __aenter__(self) -> "Trial":
        self.namespace = await self.create_namespace("host")
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*(process.stop() for process in self.processes))
        for name in self._namespaces:
            linux.umount(sandbox.get_namespace_path(name))
        shutil.rmtree(self.directory)

    def get_program(self, name: str) -> Path:
        """A baseline uses its own generator, whose mirror knows that build's control messages."""
        baseline_directory = self.setup.is_baseline and self.settings.baseline_directory
        return (baseline_directory or self.settings.bin_directory) / name

    def get_tool(self, name: str) -> Path:
        """For a program that knows nothing of overlayd, and that a baseline may lack."""
        return self.settings.bin_directory / name

    async def create_namespace(self, role: str) -> str:
        name = f"{self.name}-{role}"
        sandbox.create_namespace(name)
        self._namespaces.append(name)
        # The host's own neighbor discovery on its bridges would count as invalid frames.
        await check_command(["sysctl", "net.ipv6.conf.default.disable_ipv6=1"], name)
        await run_ip_commands(name, ["link set lo up"])
        return name

    async def start_service(self, name: str, arguments: Arguments, namespace: str | None = None,
                            environment: Mapping[str, str] | None = None) -> Process:
        """Starts a program that reports readiness with sd_notify, and waits for that."""
        return await self._add_process(self._supervisor.start_process(
            name, arguments, namespace or self.namespace, environment))

    async def start_tool(self, name: str, arguments: Arguments,
                         namespace: str | None = None) -> Process:
        """Starts a program that reports readiness on its standard output, and waits for that."""
        return await self._add_process(
            self._supervisor.start_lab_tool(name, arguments, namespace or self.namespace))

    async def start_daemon(self, name: str, arguments: Arguments, environment: Mapping[str, str],
                           ready_path: Path) -> Process:
        """Starts a program that reports no readiness, and waits until it creates `ready_path`."""
        process = self._supervisor.start_process(name, arguments, self.namespace, environment)
        while process.is_running and not ready_path.exists():
            await asyncio.sleep(0.01)
        if process.is_running:
            process.mark_ready(0)
        return await self._add_process(process)

    async def _add_process(self, process: Process) -> Process:
        self.processes.append(process)
        await process.wait_until_ready()
        return process

    async def run_program(self, *arguments: str | Path) -> str:
        return await check_command(arguments, self.namespace)

    async def run_profiled(self, *arguments: str | Path) -> str:
        """Runs the load. With a profile directory, perf samples it and the switch meanwhile."""
        directory = self.settings.profile_directory
        if directory is None:
            return await self.run_program(*arguments)
        cpus = ",".join(map(str, self.settings.cpus))
        return await self.run_program(
            "perf", "record", "--quiet", "--event", "cpu-clock", "--cpu", cpus, "--sample-cpu",
            "--output", directory / f"{self.name}-{self.setup.switch}.data", "--", *arguments)

    def read_cpu_seconds(self, excluded_prefix: str | None = None) -> float:
        """CPU time of the processes that the trial has started, selected by name."""
        return sum(process.get_cpu_ns() for process in self.processes
                   if not (excluded_prefix and process.name.startswith(excluded_prefix))) / 1e9

    async def create_tap_uplink(self) -> str:
        """Creates the host's NIC, and returns the generator's attachment to it."""
        await run_ip_commands(self.namespace, [
            *list_tap_commands(UPLINK_INTERFACE),
            f"link set {UPLINK_INTERFACE} address {addressing.HOST_MAC} "
            f"mtu {addressing.UNDERLAY_MTU}"])
        return f"nic:{UPLINK_INTERFACE}"

    async def add_underlay_routes(self, interface: str) -> None:
        await run_ip_commands(self.namespace, [
            f"link set {interface} up",
            f"address add {addressing.HOST_ADDRESS}/24 dev {interface}",
            f"route add {addressing.PEER_PREFIX} via {addressing.GATEWAY_ADDRESS}",
            f"neighbor add {addressing.GATEWAY_ADDRESS} lladdr {addressing.GATEWAY_MAC} "
            f"dev {interface} nud permanent"])


def list_tap_commands(name: str) -> list[str]:
    return [f"tuntap add {name} mode tap", f"link set {name} txqueuelen {TAP_QUEUE_LENGTH} up"]
