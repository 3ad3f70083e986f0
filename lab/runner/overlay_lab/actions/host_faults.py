"""Faults and upgrades of processes, and faults of their disks and clocks."""

import random
from dataclasses import dataclass
from typing import Annotated, Literal

from ..environment import gather_all
from ..hosts import HostNode
from ..json_socket import JsonObject
from ..nodes import Node
from ..schema import Build, Count, Release
from ..toml_reader import InvalidValue, Range
from .step import Context, Fault, Revert, Step, Validation, describe_names, register_action


async def _open_control_records(context: Context, names: list[str]) -> list[JsonObject]:
    if all(name in context.environment.fleet.hosts for name in names):
        return []
    return [await context.open_record("controller_fault")]


@register_action("kill", "stop", "power_loss", "reboot")
@dataclass(kw_only=True)
class Outage(Fault):
    """Ends processes. When the fault ends they start again, as `build` of `release`. A reboot is a
    power loss that also resets the kernel of a host with bridges."""

    hosts: str
    build: Build | None = None
    release: Release | None = None
    refused_build: Build | None = None
    disk: Literal["intact", "empty", "stale", "corrupt"] = "intact"

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.uses_previous_release |= self.release == "previous"
        is_host_only = (bool(self.build or self.refused_build) or self.disk != "intact"
                        or self.action == "reboot")
        names = validation.check_selector(self.hosts, "hosts", allow_control=not is_host_only)
        if self.action == "reboot":
            for name in names:
                if validation.fleet.hosts[name].build != "stock":
                    raise InvalidValue(("hosts",), f"{name} has no bridges; use power_loss")
        if self._get_cause() == "power_loss" or self.disk != "intact":
            validation.own_disk_hosts.update(names)

    def _get_cause(self) -> str:
        return "power_loss" if self.action == "reboot" else self.action

    async def inject(self, context: Context) -> Revert:
        names = context.resolve_names(self.hosts)
        nodes = context.lab.get_local_nodes(names)
        records = await _open_control_records(context, names)
        rule_id = context.create_key()
        context.print_progress(f"{self.action.replace('_', ' ')}: {describe_names(names)}")
        cause = self._get_cause()
        if cause == "power_loss":
            # A machine without power sends no ICMP error and no TCP reset.
            for node in nodes:
                node.pause(cause)
            await context.synchronize()
            await context.lab.fabric.set_rule(
                rule_id, {"sources": names, "both_directions": True}, {"drop": True})
        await gather_all(node.stop(cause) for node in nodes)
        if self.action == "reboot":
            await gather_all(map(context.lab.reset_kernel, context.lab.get_local_hosts(names)))
        await gather_all(host.record_saved_stage() for host in context.lab.get_local_hosts(names))
        await context.synchronize()

        async def restart_nodes() -> None:
            if cause == "power_loss":
                await context.lab.fabric.remove_rule(rule_id)
                await context.synchronize()
            details = "".join([f" as {self.build}" if self.build else "",
                               f" of the {self.release} release" if self.release else "",
                               f", disk {self.disk}" if self.disk != "intact" else ""])
            context.print_progress(f"start {describe_names(names)}{details}")
            await gather_all(self._restart_node(context, node) for node in nodes)
            await context.close_records(*records)

        return restart_nodes

    async def _restart_node(self, context: Context, node: Node) -> None:
        if self.disk == "empty":
            node.get_disk().erase()
        elif self.disk == "stale":
            node.get_disk().restore_snapshot()
        elif self.disk == "corrupt":
            seed = f"{context.environment.options.seed}/{context.key}/{node.name}"
            node.get_disk().corrupt_files(random.Random(seed))
        node.release = self.release or node.release
        if isinstance(node, HostNode):
            if self.disk != "intact":
                node.mark_disk_damaged()
            if self.refused_build:
                await node.require_refusal(self.refused_build, node.release, is_handover=False)
            node.build = self.build or node.build
            if self.action == "reboot":
                await context.lab.boot_host(node)
                return
        await node.start()


@register_action("pause")
@dataclass(kw_only=True)
class Pause(Fault):
    hosts: str

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.check_selector(self.hosts, "hosts", allow_control=True)

    async def inject(self, context: Context) -> Revert:
        names = context.resolve_names(self.hosts)
        nodes = context.lab.get_local_nodes(names)
        records = await _open_control_records(context, names)
        for node in nodes:
            node.pause()
        context.print_progress(f"pause {describe_names(names)}")
        await context.synchronize()

        async def resume_nodes() -> None:
            for node in nodes:
                node.resume()
            context.print_progress(f"resume {describe_names(names)}")
            await context.close_records(*records)

        return resume_nodes


@dataclass(kw_only=True)
class HostStep(Step):
    """Acts on `hosts`, `parallel` at a time on each machine."""

    hosts: str
    parallel: Count = 1

    def validate(self, validation: Validation) -> None:
        validation.check_selector(self.hosts, "hosts")

    async def run_on_host(self, context: Context, host: HostNode) -> None:
        raise NotImplementedError

    def describe_action(self) -> str:
        return self.action.replace("_", " ")

    async def run(self, context: Context) -> None:
        await self.run_on_hosts(context, context.resolve_names(self.hosts))

    async def run_on_hosts(self, context: Context, names: list[str]) -> None:
        description = f"{self.describe_action()}: {describe_names(names)}"
        context.print_progress(description)
        get_time_ns = context.environment.get_time_ns

        async def run_and_record(host: HostNode) -> None:
            start_ns = get_time_ns()
            await self.run_on_host(context, host)
            phase.intervals[host.name] = (start_ns, get_time_ns())

        with context.lab.phases.record_phase(context.create_key(), description, False) as phase:
            await gather_all(map(run_and_record, context.lab.get_local_hosts(names)), self.parallel)
            await context.synchronize()


def open_upgrade_record(context: Context, host: HostNode) -> JsonObject:
    environment = context.environment
    return environment.add_record("upgrade", environment.get_time_ns(), hosts=[host.name])


@register_action("upgrade")
@dataclass(kw_only=True)
class Upgrade(HostStep):
    build: Build
    release: Release | None = None
    expect_refusal: bool = False
    kill_at: Literal["prepared", "frozen"] | None = None

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.uses_previous_release |= self.release == "previous"

    def describe_action(self) -> str:
        outcome = (", expecting a refusal" if self.expect_refusal else
                   f", killing the new process once {self.kill_at}" if self.kill_at else "")
        release = f" of the {self.release} release" if self.release else ""
        return f"hand over to {self.build}{release}{outcome}"

    async def run_on_host(self, context: Context, host: HostNode) -> None:
        record = open_upgrade_record(context, host)
        release = self.release or host.release
        if self.expect_refusal:
            await host.require_refusal(self.build, release, is_handover=True)
        elif self.kill_at:
            await host.abort_handover(self.build, release, self.kill_at)
        else:
            await host.hand_over(self.build, release)
        record["end_ns"] = context.environment.get_time_ns()


@register_action("snapshot_disk")
@dataclass(kw_only=True)
class SnapshotDisk(HostStep):
    """Saves the content that a later restart on a stale disk finds."""

    def validate(self, validation: Validation) -> None:
        validation.own_disk_hosts.update(validation.check_selector(self.hosts, "hosts"))

    async def run_on_host(self, context: Context, host: HostNode) -> None:
        host.get_disk().save_snapshot()


@register_action("step_clock")
@dataclass(kw_only=True)
class StepClock(HostStep):
    by_s: Annotated[float, Range(-1e9, 1e9)]

    def validate(self, validation: Validation) -> None:
        validation.fake_clock_hosts.update(validation.check_selector(self.hosts, "hosts"))

    def describe_action(self) -> str:
        return f"step the wall clock by {self.by_s:+g} s"

    async def run_on_host(self, context: Context, host: HostNode) -> None:
        host.step_clock(self.by_s)


@register_action("fill_disk")
@dataclass(kw_only=True)
class FillDisk(Fault):
    hosts: str

    def validate(self, validation: Validation) -> None:
        super().validate(validation)
        validation.own_disk_hosts.update(validation.check_selector(self.hosts, "hosts"))

    async def inject(self, context: Context) -> Revert:
        names = context.resolve_names(self.hosts)
        disks = [host.get_disk() for host in context.lab.get_local_hosts(names)]
        context.print_progress(f"fill the disk of {describe_names(names)}")
        for disk in disks:
            disk.fill()
        await context.synchronize()

        async def release_space() -> None:
            context.print_progress(f"free the disk of {describe_names(names)}")
            for disk in disks:
                disk.release_space()
            await context.synchronize()

        return release_space
