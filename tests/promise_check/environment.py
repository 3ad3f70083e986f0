"""How long the machines and the underlay were slow, as measured apart from the product."""

import bisect

from plan import ENVIRONMENT_CAUSES
from ways import merge_intervals, select_events

CAUSES = (*ENVIRONMENT_CAUSES, "recorder")


class Environment:
    def __init__(self, record):
        self._plan = record.plan
        self._events = [
            {"cause": "recorder", "delay_ns": event["end_ns"] - event["start_ns"]} | event
            for event in select_events(record.events, "environment", "stall")]
        self._start_times_ns = [event["start_ns"] for event in self._events]
        self._max_duration_ns = max((event["end_ns"] - event["start_ns"] for event in self._events),
                                    default=0)

    def find_longest_delays(self, start_ns):
        return {cause: max((event["delay_ns"] for event in self._events
                            if event["cause"] == cause and event["end_ns"] > start_ns), default=0)
                for cause in CAUSES}

    def measure_delays(self, hosts, start_ns, end_ns):
        """For each cause, how much of the interval it took on and between the hosts' machines."""
        machines = set(map(self._plan.get_machine_index, hosts))
        first = bisect.bisect_left(self._start_times_ns, start_ns - self._max_duration_ns)
        events = [event for event in self._events[first:bisect.bisect(self._start_times_ns, end_ns)]
                  if event["end_ns"] > start_ns and machines.issuperset(event["machines"])]
        delays_ns = {}
        for cause in CAUSES:
            selected = [event for event in events if event["cause"] == cause]
            intervals = merge_intervals((max(event["start_ns"], start_ns),
                                         min(event["end_ns"], end_ns)) for event in selected)
            # The interval of a wait for a CPU is that of its sample, which is longer.
            delays_ns[cause] = min(sum(last - first for first, last in intervals),
                                   sum(event["delay_ns"] for event in selected))
        return delays_ns
