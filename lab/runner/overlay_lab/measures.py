"""Costs and durations that the lab measures itself, from /proc and its own clock."""

import asyncio
import re
import statistics
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from .json_socket import JsonObject
from .processes import Process

CPU_CLOCK_SCHED = 2


class CpuMeter:
    """The CPU use of processes from its creation on, in user and kernel mode."""

    def __init__(self, processes: Iterable[Process]) -> None:
        self._start_ns = time.monotonic_ns()
        self._start_cpu_ns = {process: _get_cpu_ns(process) for process in processes
                              if process.is_running}

    def read_percentages(self) -> dict[str, float]:
        """Returns the percentage of a core by name, for the processes that are still running."""
        elapsed_ns = time.monotonic_ns() - self._start_ns
        return {process.name: 100 * (_get_cpu_ns(process) - start_ns) / elapsed_ns
                for process, start_ns in self._start_cpu_ns.items() if process.is_running}


def _get_cpu_ns(process: Process) -> int:
    return time.clock_gettime_ns((~process.pid << 3) | CPU_CLOCK_SCHED)  # clock_getcpuclockid()


async def measure_cpu(processes: Iterable[Process], duration_s: float) -> dict[str, float]:
    meter = CpuMeter(processes)
    await asyncio.sleep(duration_s)
    return meter.read_percentages()


def read_private_memory_mb(process: Process) -> float:
    """Returns the resident anonymous memory. Guest memory and program text are not in it."""
    match = re.search(r"RssAnon:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
    return int(match[1]) * 1024 / 1e6 if match else 0.0


def summarize_values(values: list[float]) -> JsonObject | None:
    if not values:
        return None
    return {"mean": round(statistics.fmean(values), 3), "p50": round(statistics.median(values), 3),
            "max": round(max(values), 3)}


@dataclass
class Measures:
    """One machine's measures. The lists of numbers have one entry for each host."""

    cold_start_s: float = 0.0
    idle_cpu_percent: list[float] = field(default_factory=list)
    load_cpu_percent: list[float] = field(default_factory=list)
    private_memory_mb: list[float] = field(default_factory=list)
    other_cpu_percent: dict[str, float] = field(default_factory=dict)
    operator_commands: list[JsonObject] = field(default_factory=list)
