"""Steps that move a host between kernel VXLAN and overlayd."""

import asyncio
import time
from dataclasses import dataclass

from ..hosts import HostNode
from ..schema import Count, Seconds
from ..toml_reader import InvalidValue
from .host_faults import HostStep, open_upgrade_record
from .rollout import OperatorStep
from .step import Context, Validation, register_action

RETRY_INTERVAL_S = 0.5
# A failure, a refusal and a timeout. Invalid input and a crash are never retried.
RETRIED_EXIT_CODES = (1, 3, 4)


def require_unmanaged_hosts(validation: Validation, selector: str) -> None:
    for name in validation.check_selector(selector, "hosts"):
        if validation.fleet.hosts[name].build != "stock":
            raise InvalidValue(("hosts",), f"{name} does not start as an unmanaged host")


@register_action("adopt", "hand_back")
@dataclass(kw_only=True)
class Adoption(HostStep):
    """Repeats a failed command for `retry_s`, as the manual tells an operator to."""

    path_delay_spread_us: Count | None = None
    timeout_s: Seconds = 60.0
    retry_s: Seconds = 0.0

    def validate(self, validation: Validation) -> None:
        require_unmanaged_hosts(validation, self.hosts)

    async def run(self, context: Context) -> None:
        names = context.resolve_names(self.hosts)
        if self.action == "hand_back":
            await context.open_record("stage_command", hosts=names, stage="legacy")
        await self.run_on_hosts(context, names)
        if self.action == "adopt":
            context.lab.inventory.unmanaged_hosts.difference_update(names)
        else:
            context.lab.inventory.unmanaged_hosts.update(names)

    async def run_on_host(self, context: Context, host: HostNode) -> None:
        record = open_upgrade_record(context, host)
        host.begin_owner_change()
        await self._run_command(context, host)
        host.end_owner_change(is_unmanaged=self.action == "hand_back")
        record["end_ns"] = context.environment.get_time_ns()

    async def _run_command(self, context: Context, host: HostNode) -> None:
        command = "take-over" if self.action == "adopt" else "hand-back"
        options = [f"--runtime-directory={host.files.runtime_directory}",
                   f"--timeout={self.timeout_s:g}"]
        if self.path_delay_spread_us:
            options.append(f"--path-delay-spread-us={self.path_delay_spread_us}")
        deadline_s = time.monotonic() + self.retry_s
        while True:
            await host.has_booted.wait()
            boot_count = host.boot_count
            result = await context.lab.run_overlay_adopt(host, command, *options)
            if host.boot_count != boot_count and result.exit_code != 0:
                context.print_progress(f"repeat {command} on {host.name} after its reboot")
                continue
            if result.exit_code not in RETRIED_EXIT_CODES or time.monotonic() >= deadline_s:
                result.require_success()
                return
            cause = result.stderr.strip().rpartition("\n")[2]
            context.print_progress(f"repeat {command} on {host.name} after exit status "
                                   f"{result.exit_code}: {cause}")
            await asyncio.sleep(RETRY_INTERVAL_S)


@register_action("exempt")
@dataclass(kw_only=True)
class Exemption(OperatorStep):
    """Leaves unmanaged hosts on VXLAN for good, as a hardware gateway would be."""

    hosts: str

    def validate(self, validation: Validation) -> None:
        require_unmanaged_hosts(validation, self.hosts)

    async def run(self, context: Context) -> None:
        for name in context.resolve_names(self.hosts):
            context.lab.inventory.exempt_hosts.add(name)
            await context.open_record("host_exempted", host=name)
            await self.run_overlayctl(context, f"exempt {name}", "host", "set", name, "--exempt",
                                      "true", "--wait")
