"""Costs and durations that the lab measures itself, from /proc and its own clock."""

import collections
import re
import statistics
import time
from dataclasses import dataclass, field
from pathlib import Path

from .json_socket import JsonObject
from .processes import Process, Supervisor


class CpuMeter:
    """CPU use since the meter's creation, summed over the successive processes of one name."""

    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._start_ns = time.monotonic_ns()
        self._start_cpu_ns = self._read_cpu_ns()

    def _read_cpu_ns(self) -> collections.Counter[str]:
        cpu_ns: collections.Counter[str] = collections.Counter()
        for process in self._supervisor.processes:
            cpu_ns[process.name] += process.get_cpu_ns()
        return cpu_ns

    def read_percentages(self) -> dict[str, float]:
        """Returns the percentage of one core by name."""
        elapsed_ns = time.monotonic_ns() - self._start_ns
        return {name: round(100 * (cpu_ns - self._start_cpu_ns[name]) / elapsed_ns, 3)
                for name, cpu_ns in self._read_cpu_ns().items()}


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
    skipped_frames: int = 0
    idle_cpu_percent: list[float] = field(default_factory=list)
    load_cpu_percent: list[float] = field(default_factory=list)
    private_memory_mb: list[float] = field(default_factory=list)
    active_peers: list[float] = field(default_factory=list)
    other_cpu_percent: dict[str, float] = field(default_factory=dict)
    operator_commands: list[JsonObject] = field(default_factory=list)
    churn: JsonObject | None = None
