"""The operator's commands to the controllers, and the backup of their store."""

import asyncio
import json
import time
import typing
from dataclasses import dataclass
from typing import Annotated

from ..errors import LabError
from ..schema import Seconds, Stage
from ..toml_reader import InvalidValue, Range
from .step import Context, Step, Validation, describe_names, register_action

STAGES: tuple[str, ...] = typing.get_args(Stage)
# A running host retries a controller at least every 2 s. Others may stay absent.
REJOIN_TIMEOUT_S = 3


@dataclass(kw_only=True)
class OperatorStep(Step):
    """One overlayctl command, which must exit with `expect_status`."""

    expect_status: Annotated[int, Range(0, 4)] = 0
    timeout_s: Seconds = 60.0

    async def run_overlayctl(self, context: Context, description: str, *arguments: str) -> None:
        async def run_command() -> None:
            context.print_progress(description)
            start_s = time.monotonic()
            result = await context.lab.control_plane.run_overlayctl(
                *arguments, "--timeout", f"{self.timeout_s:g}")
            duration_ms = round((time.monotonic() - start_s) * 1000)
            if result.exit_code != self.expect_status:
                raise LabError(f"`overlayctl {' '.join(arguments)[:200]}` exited with status "
                               f"{result.exit_code}, expected {self.expect_status}: "
                               f"{(result.stdout + result.stderr).strip()[-1500:]}")
            context.lab.measures.operator_commands.append(
                {"command": description, "duration_ms": duration_ms, "status": result.exit_code})
            if "--wait" in arguments or self.expect_status:
                outcome = f"exit status {self.expect_status}" if self.expect_status else "confirmed"
                context.print_progress(f"{description}: {outcome} after {duration_ms} ms")

        with context.lab.phases.record_phase(context.create_key(), description, True):
            await context.run_on_leader(run_command)


@register_action("overlayctl")
@dataclass(kw_only=True)
class Overlayctl(OperatorStep):
    arguments: list[str]

    async def run(self, context: Context) -> None:
        await self.run_overlayctl(context, f"overlayctl {' '.join(self.arguments)}",
                                  *self.arguments)


@register_action("stage")
@dataclass(kw_only=True)
class SetStage(OperatorStep):
    stage: Stage
    hosts: str | None = None
    wait: bool = True

    def validate(self, validation: Validation) -> None:
        validation.check_selector(self.hosts, "hosts")

    async def run(self, context: Context) -> None:
        names = context.resolve_optional(self.hosts)
        await context.open_record("stage_command", hosts=names, stage=self.stage)
        await self.run_overlayctl(
            context, f"stage {self.stage} on {describe_names(names)}", "stage", self.stage,
            *(["--all"] if names is None else ["--hosts", ",".join(names)]),
            "--accept-mtu-reduction", *(["--wait"] if self.wait else []))


@register_action("rollback")
@dataclass(kw_only=True)
class Rollback(OperatorStep):
    stage: Stage
    wait: bool = True

    async def run(self, context: Context) -> None:
        await context.open_record("stage_command", stage=self.stage)
        await self.run_overlayctl(context, f"roll back to {self.stage}", "rollback", self.stage,
                                  *(["--wait"] if self.wait else []))


@register_action("finalize")
@dataclass(kw_only=True)
class Finalize(OperatorStep):
    async def run(self, context: Context) -> None:
        await self.run_overlayctl(context, "finalize", "finalize", "--wait")


@register_action("settle")
@dataclass(kw_only=True)
class Settle(OperatorStep):
    """Waits until every host has confirmed its target."""

    async def run(self, context: Context) -> None:
        await self.run_overlayctl(context, "wait for all confirmations", "wait", "--moves")


@register_action("expect_stage")
@dataclass(kw_only=True)
class ExpectStage(Step):
    """Fails the run unless the stages assigned to `hosts` are within the bounds in time."""

    hosts: str = "all"
    at_least: Stage = "legacy"
    at_most: Stage = "contracted"
    timeout_s: Seconds = 0.0

    def validate(self, validation: Validation) -> None:
        validation.check_selector(self.hosts, "hosts")
        if STAGES.index(self.at_least) > STAGES.index(self.at_most):
            raise InvalidValue(("at_least",), f"it is above at_most, '{self.at_most}'")

    async def run(self, context: Context) -> None:
        names = set(context.resolve_names(self.hosts))
        expected = STAGES[STAGES.index(self.at_least):STAGES.index(self.at_most) + 1]

        async def check_stages() -> None:
            deadline_s = time.monotonic() + self.timeout_s
            while True:
                status = await context.lab.control_plane.get_status()
                outliers = [f"{host['name']} is assigned {host['assigned_stage']}"
                            for host in status["hosts"]
                            if host["name"] in names and host["assigned_stage"] not in expected]
                if not outliers:
                    context.print_progress(f"stages are {' or '.join(expected)}, as expected")
                    return
                if time.monotonic() >= deadline_s:
                    raise LabError(f"expected {' or '.join(expected)}: {', '.join(outliers[:8])}")
                await asyncio.sleep(0.2)

        await context.run_on_leader(check_stages)


@register_action("back_up_store")
@dataclass(kw_only=True)
class BackUpStore(Step):
    async def run(self, context: Context) -> None:
        context.print_progress("back up etcd")
        await context.run_on_leader(context.lab.control_plane.back_up_store)


@register_action("restore_store")
@dataclass(kw_only=True)
class RestoreStore(Step):
    """Follows the runbook: restore, wait for the hosts, apply the current inventory."""

    async def run(self, context: Context) -> None:
        control_plane = context.lab.control_plane
        records = [await context.open_record(name)
                   for name in ("store_restored", "controller_fault")]
        context.print_progress("restore etcd from the backup")
        context.lab.has_restored_store.set()

        async def has_missing_host() -> bool:
            status = json.loads(await control_plane.check_overlayctl("status", "--json"))
            return any(blocker["reason"] in ("absent", "needs_readback")
                       for blocker in status["blockers"])

        async def restore_store() -> None:
            await control_plane.restore_store()
            await control_plane.check_overlayctl("wait", "--connected")
            deadline = time.monotonic() + REJOIN_TIMEOUT_S
            while time.monotonic() < deadline and await has_missing_host():
                await asyncio.sleep(0.05)
            await control_plane.apply_inventory("--wait", "--skip-absent")

        await context.run_on_leader(restore_store)
        await context.close_records(*records)
