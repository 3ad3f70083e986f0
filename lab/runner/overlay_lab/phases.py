"""When the hosts finished each step of the timeline, and what they did until then."""

import collections
import contextlib
import dataclasses
import datetime
import math
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from .activity import ActivitySampler, read_machine_ticks
from .environment import Environment
from .json_socket import JsonObject

ASSIGNMENT_PATTERN = re.compile(r"^(\S+) info assigned stage ", re.MULTILINE)
SLOWEST_HOST_COUNT = 3


@dataclass
class Phase:
    """One machine's part of a step."""

    name: str
    start_ns: int
    end_ns: int = 0
    # Each host's start and end.
    intervals: dict[str, tuple[int, int]] = field(default_factory=dict)
    is_operator_command: bool = False
    cpu_ticks: dict[str, int] = field(default_factory=dict)


class PhaseRecorder:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._phases: dict[str, Phase] = {}
        self.sampler = ActivitySampler(environment.get_time_ns)

    @contextlib.contextmanager
    def record_phase(self, key: str, name: str, is_operator_command: bool) -> Iterator[Phase]:
        """`key` is the same on every machine. A step that fails is recorded up to its failure."""
        phase = self._phases[key] = Phase(name, self._environment.get_time_ns(),
                                          is_operator_command=is_operator_command)
        start_ticks = read_machine_ticks()
        try:
            yield phase
        finally:
            phase.end_ns = self._environment.get_time_ns()
            phase.cpu_ticks = {state: ticks - start_ticks[state]
                               for state, ticks in read_machine_ticks().items()}

    def _list_assignment_times(self, host_name: str) -> list[int]:
        path = self._environment.supervisor.log_directory / f"{host_name}.log"
        offset_ns = self._environment.get_time_ns() - time.time_ns()
        text = path.read_text(errors="replace") if path.exists() else ""
        return [int(datetime.datetime.fromisoformat(timestamp).timestamp() * 1e9) + offset_ns
                for timestamp in ASSIGNMENT_PATTERN.findall(text)]

    def export_phases(self, host_names: list[str]) -> JsonObject:
        """A host has finished an operator's command with its last assignment during it."""
        assignment_times = {name: self._list_assignment_times(name) for name in host_names}
        result = {}
        for key, phase in self._phases.items():
            for name in host_names if phase.is_operator_command else []:
                if times := [time_ns for time_ns in assignment_times[name]
                             if phase.start_ns <= time_ns <= phase.end_ns]:
                    phase.intervals[name] = (phase.start_ns, max(times))
            result[key] = dataclasses.asdict(phase) | {"samples": {
                name: list(self.sampler.list_samples(name, *interval))
                for name, interval in phase.intervals.items()}}
        return result


def _to_percentages(counts: "collections.Counter[str]") -> dict[str, float]:
    return {name: round(100 * count / counts.total(), 1)
            for name, count in counts.most_common() if count}


def _summarize_phase(parts: list[JsonObject]) -> JsonObject:
    start_ns: int = min(part["start_ns"] for part in parts)
    hosts = sorted((end_ns, host_start_ns, name, index, part["samples"][name])
                   for index, part in enumerate(parts)
                   for name, (host_start_ns, end_ns) in part["intervals"].items())

    def to_seconds(time_ns: int) -> float:
        return round((time_ns - start_ns) / 1e9, 3)

    def count_ticks(selected_parts: list[JsonObject]) -> dict[str, float]:
        return _to_percentages(sum((collections.Counter(part["cpu_ticks"])
                                    for part in selected_parts), collections.Counter()))

    summary = {"name": parts[0]["name"], "host_count": len(hosts),
               "duration_s": to_seconds(max(part["end_ns"] for part in parts)),
               "cpu_percent": count_ticks(parts),
               "first_machine_cpu_percent": count_ticks(parts[:1])}
    if not hosts:
        return summary
    half_ns, most_ns = (hosts[math.ceil(share * len(hosts)) - 1][0] for share in (0.5, 0.9))
    durations_ns = sorted(end_ns - host_start_ns for end_ns, host_start_ns, *_ in hosts)
    return summary | {
        "finished_s": {"p50": to_seconds(half_ns), "p90": to_seconds(most_ns),
                       "last": to_seconds(hosts[-1][0])},
        "host_duration_s": {key: round(durations_ns[math.ceil(share * len(hosts)) - 1] / 1e9, 3)
                            for key, share in (("p50", 0.5), ("p99", 0.99))},
        "activity_percent": _to_percentages(collections.Counter(
            activity for *_, samples in hosts for time_ns, activity in samples
            if time_ns <= most_ns)),
        "slowest_hosts": [
            {"host": name, "machine": index, "start_s": to_seconds(host_start_ns),
             "end_s": to_seconds(end_ns), "machine_cpu_percent": count_ticks([parts[index]]),
             "activity_percent": _to_percentages(collections.Counter(
                 activity for _, activity in samples))}
            for end_ns, host_start_ns, name, index, samples in hosts[-SLOWEST_HOST_COUNT:]]}


def summarize_phases(machine_phases: list[JsonObject]) -> list[JsonObject]:
    """Merges every machine's export_phases(). A failure can keep a step from starting on some."""
    return [_summarize_phase([phases[key] for phases in machine_phases])
            for key in machine_phases[0] if all(key in phases for phases in machine_phases)]


def format_phases(phases: list[JsonObject]) -> str:
    lines = ["Seconds until 50%, 90% and all hosts had finished, and the step had; activity:"]
    for phase in phases:
        if phase["host_count"]:
            times = "".join(f"{value:7.2f}" for value in (*phase["finished_s"].values(),
                                                          phase["duration_s"]))
            activity = ", ".join(f"{name} {percentage:.0f}%" for name, percentage
                                 in phase["activity_percent"].items() if percentage >= 1)
            lines.append(f"{times}  {phase['name']}: {activity}")
    return "\n".join(lines)
