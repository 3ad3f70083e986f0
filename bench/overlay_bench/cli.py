"""Runs the selected cases and writes the report."""

import argparse
import asyncio
import contextlib
import dataclasses
import fcntl
import json
import os
import signal
import statistics
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from overlay_lab import sandbox
from overlay_lab.errors import LabError

from .cases import Case, Setup, list_cases, list_userspace_table
from .frame_rate import measure_delay, measure_frame_rate
from .linux_guests import measure_round_trip, measure_stall, measure_tcp_streams
from .overlay_switch import read_counters
from .table import format_table
from .trial import Measurement, Settings, Trial

HUGEPAGE_COUNT_PATH = Path("/proc/sys/vm/nr_hugepages")
# 2 MiB pages for Open vSwitch's memory pools and the generator's rings.
HUGEPAGE_COUNT = 1024
SETUP_TIMEOUT_S = 90
WORKLOADS = {"frames": measure_frame_rate, "tcp": measure_tcp_streams, "ping": measure_round_trip,
             "stall": measure_stall, "delay": measure_delay}


def _parse_arguments(root_directory: Path) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/compare", description="Compares overlayd's loss-free frames per second per "
        "core with other switches. It needs root. docs/performance.md describes the method.")
    parser.add_argument("--report", type=Path, help="write the results to this JSON file")
    parser.add_argument("--quick", action="store_true", help="run only the first case")
    parser.add_argument("--case", action="append", metavar="NAME",
                        choices=[case.name for case in list_cases()],
                        help="run only this case; may be repeated. Names: %(choices)s")
    parser.add_argument("--prefix", default="", help="run only the cases whose names begin so")
    parser.add_argument("--userspace-table", action="store_true",
                        help="run the vhost-user rows of docs/performance.md, each against its "
                        "peer, OVS-DPDK and any --baseline, and print that table")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each side (%(default)s)")
    parser.add_argument("--seconds", type=float, help="length of a run (2, or 1 with --quick)")
    parser.add_argument("--window", type=int, default=1024,
                        help="frames in flight for each worker (%(default)s)")
    parser.add_argument("--cpus", type=int, nargs="+", default=sorted(os.sched_getaffinity(0)),
                        metavar="CPU", help="the switch gets the last, the generator those before")
    parser.add_argument("--fixed-cpus", action="store_true",
                        help="do not move the generator to the CPUs nearest to the switch")
    parser.add_argument("--no-hugepages", action="store_true",
                        help="use ordinary pages on both sides")
    parser.add_argument("--bin-directory", type=Path, default=root_directory / "build" / "bin")
    parser.add_argument("--baseline", type=Path, metavar="BIN_DIRECTORY",
                        help="compare with this build of overlayd instead of each case's peer")
    parser.add_argument("--vpp", type=Path, metavar="BUILD_DIRECTORY",
                        help="compare the vhost-user rows with this build of VPP")
    parser.add_argument("--open-loop", action="store_true",
                        help="also search for the highest constant rate that loses no frame")
    parser.add_argument("--only", choices=["ours", "peer"], help="run only one side")
    parser.add_argument("--ovs-setting", action="append", metavar="SETTING",
                        help="replace Open vSwitch's tuning: KEY=VALUE for other_config, or an "
                        "ovs-appctl command; may be repeated")
    parser.add_argument("--profile", type=Path, metavar="DIRECTORY",
                        help="write a perf record of each run there")
    arguments = parser.parse_args()
    arguments.seconds = arguments.seconds or (1 if arguments.quick else 2)
    if arguments.repeats < 1 or len(arguments.cpus) < 2:
        parser.error("--repeats must be at least 1, and --cpus must list at least 2 CPUs")
    for directory in (arguments.bin_directory, arguments.baseline or arguments.bin_directory):
        for name in ("bench-generator", "overlayd", "overlay-controller", "overlayctl"):
            if not (directory / name).exists():
                parser.error(f"{directory / name} does not exist; run make first")
    if arguments.userspace_table and arguments.only:
        parser.error("--userspace-table needs all sides, so it cannot be used with --only")
    if not any(_select_cases(arguments)):
        parser.error(f"no selected case begins with {arguments.prefix}")
    if arguments.vpp and not (arguments.vpp / "bin" / "vpp").exists():
        parser.error(f"{arguments.vpp / 'bin' / 'vpp'} does not exist")
    if arguments.report and not arguments.report.resolve().parent.is_dir():
        parser.error(f"the directory of {arguments.report} does not exist")
    return arguments


def _select_cases(arguments: argparse.Namespace) -> Iterator[Case]:
    has_vpp = arguments.vpp is not None
    cases = [case for case in (list_userspace_table(has_vpp, arguments.baseline is not None)
                               if arguments.userspace_table else list_cases(has_vpp))
             if case.name in (arguments.case or [case.name])
             and case.name.startswith(arguments.prefix)]
    for case in cases[:1] if arguments.quick else cases:
        if arguments.baseline and not arguments.userspace_table:
            yield Case(case.name, "baseline", case.ours, case.ours.replace(is_baseline=True))
        elif arguments.ovs_setting:
            yield dataclasses.replace(
                case, peer=case.peer.replace(ovs_settings=tuple(arguments.ovs_setting)))
        else:
            yield case


async def _run_trial(settings: Settings, setup: Setup, seed: int) -> Measurement:
    if setup.worker_count >= len(settings.cpus):
        raise LabError(f"{setup.worker_count} workers need more than {len(settings.cpus)} CPUs")
    timeout_s = SETUP_TIMEOUT_S + 2 * settings.seconds
    async with Trial(settings, setup, seed) as trial:
        task = asyncio.create_task(WORKLOADS[setup.workload](trial))
        failure = asyncio.create_task(trial.failures.get())
        finished, _ = await asyncio.wait([task, failure], timeout=timeout_s,
                                         return_when=asyncio.FIRST_COMPLETED)
        task.cancel()
        failure.cancel()
        if failure in finished:
            raise LabError(failure.result())
        if not finished:
            raise LabError(f"the run did not end within {timeout_s:.0f} s")
        run = task.result()
        if setup.switch != "overlayd" or setup.port != "adopted":
            return run
        counters = await read_counters(trial)
        return dataclasses.replace(run, details={**run.details, **counters})


def _format_run(run: Measurement) -> str:
    details = run.details
    if "round_trip_ms" in details:
        return f"{details['round_trip_ms']:.3f} ms"
    if "delay_p99_9_us" in details:
        return (f"p50 {details['delay_p50_us']:.0f}, p99 {details['delay_p99_us']:.0f} and p99.9 "
                f"{details['delay_p99_9_us']:.0f} µs at {2 * details['offered_fps'] / 1e6:.2f} M "
                f"frames/s, {details.get('lane_switches', 0):.0f} lane switches")
    if "longest_stall_ms" in details:
        return (f"longest stall {details['longest_stall_ms']:.1f} ms at "
                f"{details['bits_per_second'] / 1e9:.1f} Gbit/s, {details['retransmits']:.0f} "
                f"retransmissions, {details['retransmission_timeouts']:.0f} timeouts")
    notes = [f"{run.fps / 1e6:.3f} M on {run.core_count:.3f} cores"]
    if "bits_per_second" in details:
        notes.append(f"{details['bits_per_second'] / 1e9:.1f} Gbit/s")
    if "total_delivered" in details:
        kernel_count = sum(details.get(f"total_kernel_{name}", 0) for name in ("sent", "delivered"))
        count = sum(details.get(f"total_{name}", 0)
                    for name in ("sent_vxlan", "sent_geneve", "delivered"))
        notes.append(f"{kernel_count / count:.1%} on the fast path")
    if "core_latency_ns" in details:
        notes.append(f"{details['core_latency_ns']:.0f} ns from the generator")
    if "loss_free_share" in details:
        notes.append(f"an open loop loses nothing at {details['loss_free_share']:.0%} of that")
    return f"{run.fps_per_core / 1e6:.3f} M frames/s per core ({', '.join(notes)})"


def _describe_runs(runs: Sequence[Measurement]) -> list[dict[str, float]]:
    return [{"fps_per_core": run.fps_per_core, "cores": run.core_count, **run.details}
            for run in runs]


def _summarize_runs(side: str, runs: Sequence[Measurement]) -> dict[str, Any]:
    return {f"{side}_fps_per_core": statistics.median(run.fps_per_core for run in runs),
            f"{side}_fps": statistics.median(run.fps for run in runs),
            f"{side}_runs": _describe_runs(runs)}


async def _run_case(settings: Settings, case: Case, arguments: argparse.Namespace
                    ) -> dict[str, Any]:
    """Runs the sides alternately. Each repeat has its own traffic, the same for all."""
    setups = {side: setup for side, setup in (("ours", case.ours), ("peer", case.peer))
              if arguments.only in (None, side)}
    names = {"ours": "overlayd", "peer": case.peer_name}
    all_setups = {**setups, **dict(case.other_sides)}
    runs: dict[str, list[Measurement]] = {side: [] for side in all_setups}
    row: dict[str, Any] = {"case": case.name, "peer": case.peer_name, "ours_fps_per_core": None,
                           "peer_fps_per_core": None, "ratio": None}
    for repeat in range(arguments.repeats):
        for side, setup in all_setups.items():
            label = f"{case.name}, {names.get(side, side)}"
            try:
                run = await _run_trial(settings, setup, seed=100 * (repeat + 1))
            except LabError as error:
                print(f"{label}: FAILED: {error}", flush=True)
                return {**row, "error": f"{label}: {error}"}
            runs[side].append(run)
            print(f"{label}: {_format_run(run)}", flush=True)
    for side in setups:
        row.update(_summarize_runs(side, runs[side]))
    row["other_runs"] = {name: _describe_runs(runs[name]) for name, _ in case.other_sides}
    if not arguments.only:
        row["ratio"] = row["ours_fps_per_core"] / row["peer_fps_per_core"]
        row["throughput_ratio"] = row["ours_fps"] / row["peer_fps"]
        print(f"{case.name}: {row['ratio']:.2f}x {case.peer_name} per core, "
              f"{row['throughput_ratio']:.2f}x in total\n", flush=True)
    return row


def _run_cases(arguments: argparse.Namespace) -> int:
    # Process 1 of a PID namespace ignores a signal that has no handler.
    for number in sandbox.STOP_SIGNALS:
        signal.signal(number, lambda received, _: os._exit(128 + received))
    # Every measured process inherits this, so other work on the machine disturbs it less.
    os.setpriority(os.PRIO_PROCESS, 0, -20)
    settings = Settings(arguments.bin_directory.resolve(),
                        arguments.baseline and arguments.baseline.resolve(), arguments.cpus,
                        not arguments.fixed_cpus, not arguments.no_hugepages, arguments.seconds,
                        arguments.window, arguments.profile,
                        arguments.vpp and arguments.vpp.resolve(), arguments.open_loop)
    if arguments.profile:
        arguments.profile.mkdir(parents=True, exist_ok=True)
    rows = []
    for case in _select_cases(arguments):
        rows.append(asyncio.run(_run_case(settings, case, arguments)))
        if arguments.report:
            report = {"version": 1, "cpu_count": len(settings.cpus), "rows": rows}
            arguments.report.write_text(json.dumps(report, indent=2) + "\n")
    if arguments.userspace_table:
        print(format_table(rows), end="")
    return int(any("error" in row for row in rows))


@contextlib.contextmanager
def _reserve_hugepages() -> Iterator[None]:
    def add_hugepages(count: int) -> int:
        # Allocation takes up to seconds, during which another run would read a partial count.
        with HUGEPAGE_COUNT_PATH.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            initial_count = int(HUGEPAGE_COUNT_PATH.read_text())
            HUGEPAGE_COUNT_PATH.write_text(str(max(0, initial_count + count)))
            return int(HUGEPAGE_COUNT_PATH.read_text()) - initial_count

    added_count = add_hugepages(HUGEPAGE_COUNT)
    try:
        if added_count < HUGEPAGE_COUNT:
            raise LabError(f"the kernel reserved {added_count} of {HUGEPAGE_COUNT} hugepages; "
                           "free some memory or pass --no-hugepages")
        yield
    finally:
        add_hugepages(-added_count)


def main(root_directory: Path) -> int:
    arguments = _parse_arguments(root_directory)
    try:
        with contextlib.nullcontext() if arguments.no_hugepages else _reserve_hugepages():
            return sandbox.run_in_sandbox(lambda: _run_cases(arguments))
    except (LabError, PermissionError) as error:
        print(f"bench/compare: error: {error}", file=sys.stderr)
        return 1
