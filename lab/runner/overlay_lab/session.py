"""One execution of a scenario on this machine: start, traffic, timeline and verdict."""

import asyncio
import collections
import json
import time
from collections.abc import Coroutine
from typing import Any

from . import sandbox
from .actions.step import Context, Step, run_sequence
from .environment import Environment, Options
from .errors import LabError, get_first_error
from .host_stack import record_tenant_packets
from .json_socket import JsonObject
from .lab import Lab
from .machines import Machines
from .measures import CpuMeter
from .processes import Supervisor
from .receive_queues import record_overflows_forever
from .scenario import Scenario
from .scheduling import SchedulingMonitor
from .server import LabServer
from .verdict import judge_run

START_DELAY_NS = 200_000_000
FINAL_TRAFFIC_S = 0.5
QUIET_PERIOD_S = 1.0
MAX_DRAIN_S = 15
LATE_TOO_BIG_NS = 2_200_000_000
UNRECORDED_DELAY_US = 20_000
MAX_OWN_DISK_HOSTS = 64


class Session:
    """With a `server` the fleet stays up until it is asked to stop."""

    def __init__(self, scenario: Scenario, options: Options, server: LabServer | None) -> None:
        self._scenario = scenario
        self._server = server
        self._failure: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._stop_request = asyncio.Event()
        self._is_serving = False
        output_directory = options.output_directory or sandbox.WORK_DIRECTORY / "output"
        self._machines = Machines(options.machine_addresses, options.machine_index, options.port,
                                  self._report_failure)
        self._environment = Environment(
            options, scenario.fleet, scenario.table.underlay, self._machines,
            Supervisor(output_directory / "logs", self._report_failure), output_directory)
        self._lab = Lab(self._environment)
        self._scheduling_monitor = SchedulingMonitor(self._environment)
        self._context = Context(self._lab, "step", {})

    def _report_failure(self, message: str) -> None:
        if not self._failure.done():
            self._failure.set_result(message)

    def _handle_signal(self) -> None:
        if self._is_serving and not self._stop_request.is_set():
            self._stop_request.set()
        else:
            self._report_failure("interrupted")

    async def run(self) -> int:
        """Returns the exit status."""
        for number in sandbox.STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, self._handle_signal)
        report: JsonObject = {"scenario": self._scenario.name, "result": "failed"}
        failure = None
        try:
            await self._run_phase(self._start())
            timeline_failure = await self._run_traffic()
            report = await self._run_phase(self._finish(timeline_failure))
        except LabError as error:
            failure = str(error)
            report["failures"] = [failure]
        await self._machines.close(failure)
        if report_path := self._environment.options.report_path:
            report_path.write_text(json.dumps(report, indent=2) + "\n")
        for message in report["failures"]:
            print(f"error: {message}")
        elapsed_s = (time.monotonic_ns() - self._environment.start_ns) / 1e9
        print(f"{report['result'].upper()}: {self._scenario.name}, seed "
              f"{self._environment.options.seed}, {elapsed_s:.1f} s")
        return 0 if report["result"] == "passed" else 1

    async def _run_phase(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        """Raises LabError as soon as the phase fails, a process exits or a machine is lost."""
        task = asyncio.create_task(coroutine)
        awaited: list[asyncio.Future[Any]] = [task, self._failure]
        await asyncio.wait(awaited, return_when=asyncio.FIRST_COMPLETED)
        if not task.done():
            task.cancel()
            raise LabError(self._failure.result())
        if (raised := task.exception()) is None:
            return task.result()
        error = get_first_error(raised)
        if isinstance(error, OSError):
            raise LabError(str(error)) from error
        raise error

    async def _start(self) -> None:
        scenario, environment, lab = self._scenario, self._environment, self._lab
        table, fleet = scenario.table, scenario.fleet
        print(f"{scenario.name}: {len(fleet.hosts):,} hosts, {len(fleet.vms):,} VMs, "
              f"{len(fleet.networks):,} networks, {fleet.table.uplink} uplink. {table.description}",
              flush=True)
        await self._machines.connect(json.dumps(
            [scenario.digest, self._machines.addresses, environment.options.is_control_dedicated]))
        environment.clock_offset_ns, environment.clock_error_ns = (
            await self._machines.measure_clock_offset(f"clock/{self._machines.index}"))
        await self._machines.exchange("clocks-measured")
        delay_us = max(path.delay_us for path in table.underlay.paths)
        await self._context.open_record("path_delay", delay_ms=delay_us / 1000)
        if delay_us > UNRECORDED_DELAY_US:
            await self._context.open_record("delay", delay_ms=-(-delay_us // 1000))
        own_disk_hosts = scenario.validation.own_disk_hosts
        if self._server is not None and len(fleet.hosts) <= MAX_OWN_DISK_HOSTS:
            own_disk_hosts = set(fleet.hosts)
        await lab.traffic.start(table.background, table.streams, max(table.duration_s, 30))
        await lab.start(own_disk_hosts, scenario.validation.fake_clock_hosts,
                        table.background.fps if table.background else 0)
        if self._machines.is_leader:
            await lab.control_plane.check_overlayctl("wait", "--connected")
        await run_sequence(table.setup, self._context)
        await self._context.synchronize()
        if table.idle_measurement_s:
            meter = CpuMeter(environment.supervisor)
            await asyncio.sleep(table.idle_measurement_s)
            lab.measures.idle_cpu_percent = [
                value for name, value in meter.read_percentages().items() if name in lab.hosts]
        await self._scheduling_monitor.start()

    async def _run_traffic(self) -> str | None:
        """A timeline that fails on one machine ends on all, and its frames are still judged."""
        async def wait_for_abort() -> None:
            self._report_failure(await self._machines.wait_for_value("abort"))

        abort_task = asyncio.create_task(wait_for_abort())
        failure = None
        try:
            await self._run_phase(self._run_timeline())
        except LabError as error:
            if self._machines.has_lost_machine or str(error) == "interrupted":
                raise
            failure = str(error)
            self._machines.announce("abort", self._machines.prefix_address(failure))
            self._environment.print_progress(f"the timeline failed: {failure}")
        finally:
            abort_task.cancel()
        self._failure = asyncio.get_running_loop().create_future()
        # The machines have passed different numbers of the timeline's barriers.
        self._context = Context(self._lab, "finish", {})
        if not any(await self._run_phase(self._context.exchange(failure))):
            return None
        return str(await self._machines.wait_for_value("abort"))

    async def _run_timeline(self) -> None:
        environment, lab, table = self._environment, self._lab, self._scenario.table
        origin_ns = environment.origin_ns = await self._context.synchronize() + START_DELAY_NS
        await lab.traffic.send_to_all("start", origin_ns=origin_ns)
        await self._sleep_until(0)
        meter = CpuMeter(environment.supervisor)
        async with asyncio.TaskGroup() as tasks:
            monitors = [tasks.create_task(self._print_progress_forever()),
                        tasks.create_task(lab.sample_disks_forever()),
                        tasks.create_task(record_overflows_forever(environment, list(lab.hosts)))]
            if environment.options.is_profiled:
                monitors.append(tasks.create_task(
                    lab.phases.sampler.sample_forever(lab.list_host_processes)))
            if self._machines.is_leader:
                monitors.append(tasks.create_task(lab.sampler.sample_forever()))
            await self._run_steps()
            await (self._sleep_until(table.duration_s) if self._server is None else self._serve())
            await asyncio.sleep(FINAL_TRAFFIC_S)
            await self._context.synchronize()
            for monitor in monitors:
                monitor.cancel()
        await lab.measure_costs(meter)
        await self._context.synchronize()

    async def _run_steps(self) -> None:
        """A step with `at_s` starts a sequence that runs independently of the steps before it."""
        sequences: list[list[Step]] = []
        for step in self._scenario.table.timeline:
            if step.at_s is not None or not sequences:
                sequences.append([])
            sequences[-1].append(step)

        async def run_at_time(steps: list[Step], context: Context) -> None:
            await self._sleep_until(steps[0].at_s or 0)
            await run_sequence(steps, context)

        async with asyncio.TaskGroup() as tasks:
            for steps in sequences:
                tasks.create_task(run_at_time(steps, self._context.create_child()))

    async def _serve(self) -> None:
        assert self._server is not None
        self._is_serving = True
        await self._server.serve(self._context, self._scenario.validation, self._stop_request)

    async def _sleep_until(self, seconds: float) -> None:
        environment = self._environment
        elapsed_s = (environment.get_time_ns() - (environment.origin_ns or 0)) / 1e9
        await asyncio.sleep(max(0, seconds - elapsed_s))

    async def _print_progress_forever(self) -> None:
        """Counts are this machine's. The verdict does not depend on them."""
        previous: collections.Counter[str] = collections.Counter()
        previous_s = time.monotonic()
        while True:
            await asyncio.sleep(2 if self._server is None else 10)
            counters = await self._lab.fabric.get_counters()
            current = collections.Counter(await self._lab.traffic.get_status())
            current.update(counters["frames_by_format"])
            change, elapsed_s = current - previous, time.monotonic() - previous_s
            previous, previous_s = current, previous_s + elapsed_s
            geneve_share = change["geneve"] / max(1, change["geneve"] + change["vxlan"])
            fps = change["frames_sent"] / elapsed_s
            line = f"    {fps:,.0f} frames/s, {geneve_share:.0%} Geneve"
            if self._machines.count > 1:
                line = f"{line} on this machine" if self._lab.hosts else "    control plane"
            if status := self._lab.sampler.status:
                stages = collections.Counter(
                    (host["confirmed_stage"] or "unconfirmed") if host["is_managed"] else "stock"
                    for host in status["hosts"])
                line += " | " + ", ".join(f"{count} {name}" for name, count in stages.items())
            for name, count in (("violations", current["violations"]),
                                ("frames skipped", current["frames_skipped"]),
                                ("fabric overflows", counters["overflow"])):
                line += f" | {count:,} {name}" if count else ""
            self._environment.print_progress(line)

    async def _finish(self, failure: str | None) -> JsonObject:
        lab = self._lab
        await lab.traffic.send_to_all("stop")
        self._environment.print_progress("traffic stopped; waiting for frames in flight")
        await self._drain_traffic()
        lab.measures.skipped_frames = (await lab.traffic.get_status())["frames_skipped"]
        await self._scheduling_monitor.stop()
        record_tenant_packets(self._environment, list(lab.hosts))
        final_stage = None
        if self._machines.is_leader:
            try:
                final_stage = (await lab.sampler.sample_status(5))["stage"]
            except LabError as error:
                self._environment.print_progress(f"the final stage is unknown: {error}")
        await self._context.synchronize()
        self._environment.print_progress("judging")
        lab.fabric.process.is_exit_expected = True
        await lab.traffic.finish()
        await self._context.synchronize()
        summary = await lab.fabric.stop()
        lab.kill_nodes()
        report = await judge_run(lab, self._scenario, summary, final_stage, failure)
        self._machines.expect_close()
        if report is not None:
            self._machines.announce("report", report)
        return dict(await self._machines.wait_for_value("report"))

    async def _drain_traffic(self) -> None:
        """Waits until no generator on any machine has received anything for a quiet period."""
        environment = self._environment
        last_change_ns = max((record.get("end_ns", 0) for record in environment.history
                              if record["type"] == "mtu_change"), default=0)
        await asyncio.sleep(max(0, last_change_ns + LATE_TOO_BIG_NS - environment.get_time_ns())
                            / 1e9)
        previous_total = None
        for _ in range(int(MAX_DRAIN_S / QUIET_PERIOD_S)):
            await asyncio.sleep(0.1 if previous_total is None else QUIET_PERIOD_S)
            status = await self._lab.traffic.get_status()
            total = sum(await self._context.exchange(
                status["frames_received"] + status["too_big_signals"]))
            if total == previous_total:
                return
            previous_total = total
