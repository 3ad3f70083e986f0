"""The operator's way from kernel VXLAN to Geneve and back, by the runbook's commands."""

import asyncio
import collections
import contextlib
import functools
import itertools
import json
import tomllib

from fleet import CommandTimeoutError
from plan import STAGES

RETRY_INTERVAL_S = 0.5
# The faults are deliberate, so no health gate may pause a rollout, except that for mismatches.
ROLLOUT_OPTIONS = ("--bake", "1s", "--max-fallbacks", "99", "--max-unreachable-pairs", "99",
                   "--max-lost-hosts", "99", "--max-too-big-rate", "1000000",
                   "--accept-mtu-reduction", "--skip-preflight")


class Rollout:
    def __init__(self, fleet):
        self._fleet = fleet
        self._kernel_hosts = fleet.plan.kernel_hosts
        self._get_time_ns = fleet.machines.get_time_ns
        self._move_counts = collections.Counter()
        # The hosts that are adopted, and that no command is about to hand back.
        self.adopted_hosts = set()

    def iterate_steps(self, generator):
        """Yields coroutine functions. Each must have returned before the next is requested."""
        def bind_stage(stages):
            return functools.partial(self._change_stage, "stage", generator.choice(stages), "--all")

        if not self._kernel_hosts:
            yield from map(bind_stage, itertools.cycle([STAGES[2:], STAGES[:2]]))
        while True:
            hosts = sorted(set(self._kernel_hosts) - self.adopted_hosts)
            generator.shuffle(hosts)
            yield functools.partial(self._take_over, hosts[:3])
            yield bind_stage(["switched"])
            if hosts[3:]:
                yield generator.choice([functools.partial(self._take_over, hosts[3:]),
                                        self._adopt_in_waves])
            yield bind_stage(STAGES[3:])
            yield functools.partial(self._change_stage, "rollback", generator.choice(STAGES[:3]))
            yield generator.choice([self._hand_back_in_waves, functools.partial(
                self._hand_back, generator.sample(self._kernel_hosts, 2))])

    @contextlib.contextmanager
    def postpone_hand_back(self, *hosts):
        """The operator hands no host back during a migration from or to it."""
        self._move_counts.update(hosts)
        try:
            yield
        finally:
            self._move_counts.subtract(hosts)

    async def _change_stage(self, command, stage, *options):
        """The judge decides whether faults explain a timeout."""
        options += ("--accept-mtu-reduction",) if command == "stage" else ()
        with self._log_change("stage", stage=stage, command=command):
            while True:
                start_ns = self._get_time_ns()
                try:
                    return await self._fleet.run_overlayctl(command, stage, "--wait", *options)
                except CommandTimeoutError as error:
                    self._fleet.add_event("stage_timeout", start_ns, message=str(error))

    async def _repeat_command(self, name, try_command):
        """The judge decides whether a fault or a move explains each failure."""
        while True:
            start_ns = self._get_time_ns()
            status, output = await try_command()
            if status == 0:
                return
            self._fleet.add_event("refusal", start_ns,
                                  message=f"`{name}` exited with {status}: {output}")
            await asyncio.sleep(RETRY_INTERVAL_S)

    @contextlib.contextmanager
    def _log_change(self, event_type, **keys):
        """A change that the end of the run interrupts is logged too, as unfinished."""
        start_ns, is_finished = self._get_time_ns(), False
        try:
            yield
            is_finished = True
        finally:
            self._fleet.add_event(event_type, start_ns, is_finished=is_finished, **keys)

    async def _change_owner(self, command, host):
        with self._log_change(command.replace("-", "_"), host=host):
            await self._repeat_command(f"{command} --host h{host}",
                                       lambda: self._fleet.try_owner_change(command, host))

    async def _take_over(self, hosts):
        for host in hosts:
            await self._change_owner("take-over", host)
            self.adopted_hosts.add(host)

    async def _end_moves(self, hosts):
        self.adopted_hosts -= set(hosts)
        while any(self._move_counts[host] for host in hosts):
            await asyncio.sleep(0.05)

    async def _hand_back(self, hosts):
        await self._end_moves(hosts)
        for host in hosts:
            await self._change_owner("hand-back", host)

    async def _hand_back_in_waves(self):
        await self._end_moves(self._kernel_hosts)
        with contextlib.ExitStack() as logs:
            logs.enter_context(self._log_change("stage", stage="legacy", command="rollback"))
            for host in self._kernel_hosts:
                logs.enter_context(self._log_change("hand_back", host=host))
            await self._repeat_command("rollback --hand-back", lambda: self._fleet.try_overlayctl(
                "rollback", "--hand-back", timeout_s=60))

    async def _adopt_in_waves(self):
        async def wait_until_managed(host):
            with self._log_change("take_over", host=host, is_in_wave=True):
                while not await self._is_managed(host):
                    await asyncio.sleep(RETRY_INTERVAL_S)

        hosts = set(self._kernel_hosts) - self.adopted_hosts
        with self._log_change("stage", stage="switched", command="rollout"):
            await asyncio.gather(*map(wait_until_managed, hosts), self._run_waves())
        self.adopted_hosts |= hosts

    async def _run_waves(self):
        await self._repeat_command("rollout start", lambda: self._fleet.try_overlayctl(
            "rollout", "start", "--to", "switched", *ROLLOUT_OPTIONS))
        while json.loads(await self._fleet.run_overlayctl(
                "status", "--json"))["rollout"]["state"] != "completed":
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _is_managed(self, host):
        status, output = await self._fleet.try_overlayctl("export")
        return status == 0 and any(entry["name"] == f"h{host}" and entry.get("managed", True)
                                   for entry in tomllib.loads(output)["host"])
