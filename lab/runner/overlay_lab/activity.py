"""Samples what each host is doing, from the kernel stacks of its control threads."""

import asyncio
import collections
import contextlib
import os
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

SAMPLE_INTERVAL_S = 0.02
# The first entry with a function that is on the stack names the wait.
WAITS = (
    ("rcu_grace_period", ("synchronize_rcu", "rcu_barrier", "__wait_rcu_gp", "synchronize_net")),
    ("disk", ("fsync", "io_schedule", "jbd2_")),
    ("rtnl_lock", ("rtnl_", "rtnetlink_", "tun_chr_", "dev_ioctl", "tcx_")),
    ("timer", ("nanosleep",)),
    ("controller", ("futex", "epoll_")),
    ("reply", ("do_sys_poll", "unix_", "sk_wait")),
)
MACHINE_STATES = {"computing": (0, 1, 2), "idle": (3,), "disk": (4,), "network_stack": (5, 6),
                  "stolen": (7,)}

ProcessIds = tuple[int | None, int | None]


def classify_stack(stack: str) -> str:
    return next((name for name, functions in WAITS if any(item in stack for item in functions)),
                "other")


def _read_thread_activity(pid: int) -> str | None:
    """Returns None if the process has exited."""
    with contextlib.suppress(OSError):
        if Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("R"):
            return "computing"
        return classify_stack(Path(f"/proc/{pid}/stack").read_text())
    return None


def read_host_activity(daemon_pid: int | None, command_pid: int | None) -> str:
    """A command that waits for a reply does whatever overlayd's control thread does."""
    command = _read_thread_activity(command_pid) if command_pid else None
    if command not in (None, "reply"):
        return str(command)
    daemon = _read_thread_activity(daemon_pid) if daemon_pid else None
    if daemon in (None, "controller", "reply"):
        return "peers" if command else "controller"
    return str(daemon)


def read_machine_ticks() -> dict[str, int]:
    """Returns the time of the CPUs that the lab may use, by state."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [fields[1:] for fields in map(str.split, Path("/proc/stat").read_text().splitlines())
            if fields[0] in names]
    return {state: sum(int(row[column]) for row in rows for column in columns)
            for state, columns in MACHINE_STATES.items()}


class ActivitySampler:
    def __init__(self, get_time_ns: Callable[[], int]) -> None:
        self._get_time_ns = get_time_ns
        self.samples: dict[str, list[tuple[int, str]]] = collections.defaultdict(list)

    async def sample_forever(self, list_processes: Callable[[], Mapping[str, ProcessIds]]) -> None:
        """`list_processes` returns the IDs of each host's overlayd and running command."""
        while True:
            start_s = time.monotonic()
            for name, process_ids in list_processes().items():
                self.samples[name].append((self._get_time_ns(), read_host_activity(*process_ids)))
            # The samples take at most a fifth of the event loop's time.
            await asyncio.sleep(max(SAMPLE_INTERVAL_S, 4 * (time.monotonic() - start_s)))

    def list_samples(self, name: str, start_ns: int, end_ns: int) -> Iterable[tuple[int, str]]:
        return (sample for sample in self.samples[name] if start_ns <= sample[0] <= end_ns)
