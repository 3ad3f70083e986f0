"""How long the machines and the underlay were slow, as measured apart from the product."""

import bisect
import functools
import itertools

from plan import ENVIRONMENT_CAUSES
from ways import merge_intervals, select_events

CAUSES = (*ENVIRONMENT_CAUSES, "recorder")


class RunningTotal:
    """The sum of the values up to a time, for a list of (time_ns, value)."""

    def __init__(self, points):
        points = sorted(points)
        self._times_ns = [time_ns for time_ns, _ in points]
        self._totals = [0, *itertools.accumulate(value for _, value in points)]

    def get_total(self, time_ns):
        return self._totals[bisect.bisect(self._times_ns, time_ns)]


class Delays:
    """The events of one cause."""

    def __init__(self, events):
        self._intervals = merge_intervals((event["start_ns"], event["end_ns"]) for event in events)
        self._durations = RunningTotal((start, end - start) for start, end in self._intervals)
        self._started, self._ended = (
            RunningTotal((event[key], event["delay_ns"]) for event in events)
            for key in ("start_ns", "end_ns"))

    def _get_covered_ns(self, time_ns):
        count = bisect.bisect(self._intervals, time_ns, key=lambda interval: interval[0])
        remainder_ns = max(0, self._intervals[count - 1][1] - time_ns) if count else 0
        return self._durations.get_total(time_ns) - remainder_ns

    def measure_delay(self, start_ns, end_ns):
        # The interval of a wait for a CPU is that of its sample, which is longer.
        return min(self._get_covered_ns(end_ns) - self._get_covered_ns(start_ns),
                   self._started.get_total(end_ns) - self._ended.get_total(start_ns))


class Environment:
    def __init__(self, record):
        self._plan = record.plan
        self._events = [
            {"cause": "recorder", "delay_ns": event["end_ns"] - event["start_ns"]} | event
            for event in select_events(record.events, "environment", "stall")]
        self._get_delays = functools.cache(lambda cause, machines: Delays([
            event for event in self._events
            if event["cause"] == cause and machines.issuperset(event["machines"])]))

    def find_longest_delays(self, start_ns):
        return {cause: max((event["delay_ns"] for event in self._events
                            if event["cause"] == cause and event["end_ns"] > start_ns), default=0)
                for cause in CAUSES}

    def measure_delays(self, hosts, start_ns, end_ns):
        """For each cause, how much of the interval it took on and between the hosts' machines."""
        machines = frozenset(map(self._plan.get_machine_index, hosts))
        return {cause: self._get_delays(cause, machines).measure_delay(start_ns, end_ns)
                for cause in CAUSES}
