"""What every part of a running lab shares."""

import asyncio
import dataclasses
import math
import time
from collections.abc import Awaitable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from .errors import LabError
from .fleet import Fleet
from .json_socket import JsonObject
from .machines import Machines
from .processes import Supervisor
from .schema import Release, UnderlayTable

T = TypeVar("T")

KERNEL_FPS_PER_THREAD = 24_000
MAX_KERNEL_THREADS = 32


@dataclass
class Options:
    """The command-line options that are not part of the scenario."""

    bin_directory: Path
    seed: int
    report_path: Path | None = None
    output_directory: Path | None = None
    capture: bool = False
    hugepages: bool = False
    is_profiled: bool = False
    log_level: str = "info"
    generator_count: int | None = None
    machine_addresses: list[str] = field(default_factory=list)
    machine_index: int = 0
    port: int = 7100
    is_control_dedicated: bool = False
    previous_bin_directory: Path | None = None


@dataclass
class Environment:
    options: Options
    fleet: Fleet
    underlay: UnderlayTable
    machines: Machines
    supervisor: Supervisor
    output_directory: Path
    clock_offset_ns: int = 0
    clock_error_ns: int = 0
    origin_ns: int | None = None
    history: list[JsonObject] = field(default_factory=list)
    start_ns: int = field(default_factory=time.monotonic_ns)

    def get_time_ns(self) -> int:
        """Returns the reference time, which is machine 0's monotonic clock."""
        return time.monotonic_ns() + self.clock_offset_ns

    def get_program(self, name: str, release: Release = "current") -> Path:
        options = self.options
        directory = (options.bin_directory if release == "current"
                     else options.previous_bin_directory)
        if directory is None:
            raise LabError('release = "previous" needs --previous-release')
        return directory / name

    def get_machine_index(self, name: str) -> int:
        """The control plane is on machine 0. Hosts are spread round-robin, so that the load of a
        rack's restart is not confined to one machine's cores and link."""
        if name not in self.fleet.hosts:
            return 0
        first = int(self.options.is_control_dedicated)
        return first + self.fleet.hosts[name].index % (self.machines.count - first)

    def select_local(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if self.get_machine_index(name) == self.machines.index]

    def count_kernel_threads(self, fps: float) -> int:
        """Returns the generators, and the fabric threads, that each machine needs for the hosts
        that start on kernel VXLAN. A write to a TAP device runs such a host's whole data path."""
        hosts = self.fleet.hosts.values()
        machine_count = self.machines.count - int(self.options.is_control_dedicated)
        share = sum(host.build == "stock" for host in hosts) / len(hosts) / machine_count
        return max(1, min(MAX_KERNEL_THREADS, math.ceil(fps * share / KERNEL_FPS_PER_THREAD)))

    def add_record(self, record_type: str, time_ns: int, **keys: Any) -> JsonObject:
        """Appends an event of this machine to the history that overlay-check reads."""
        record = {"type": record_type, "time_ns": time_ns, **keys}
        self.history.append(record)
        return record

    def print_progress(self, message: str) -> None:
        """Prefixes the seconds since traffic started, or before that since the lab started."""
        if self.origin_ns is None:
            prefix = f"start {(time.monotonic_ns() - self.start_ns) / 1e9:5.1f}"
        else:
            prefix = f"{(self.get_time_ns() - self.origin_ns) / 1e9:11.1f}"
        print(f"[{prefix} s] {message}", flush=True)


async def gather_all(awaitables: Iterable[Awaitable[T]], limit: int | None = None) -> list[T]:
    """Awaits all items concurrently, at most `limit` at a time."""
    items = list(awaitables)
    semaphore = asyncio.Semaphore(limit or max(1, len(items)))

    async def await_item(item: Awaitable[T]) -> T:
        async with semaphore:
            return await item

    return list(await asyncio.gather(*map(await_item, items)))


def to_json_object(table: Any, *omitted_keys: str) -> JsonObject:
    """Converts a dataclass, without the fields that are None at any depth."""
    result: JsonObject = dataclasses.asdict(
        table, dict_factory=lambda items: {key: value for key, value in items if value is not None})
    return {key: value for key, value in result.items() if key not in omitted_keys}
