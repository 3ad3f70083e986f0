"""A host's overlayd: configuration, start, stop and handover, with their liveness records."""

import asyncio
import contextlib
import json
import shutil
import signal
import sysconfig
from collections.abc import Sequence
from pathlib import Path

from .control_plane import CONTROLLER_PORT
from .disks import Disk
from .environment import Environment
from .errors import LabError
from .fleet import Host
from .host_files import HostFiles
from .json_socket import JsonObject
from .nodes import Node
from .processes import READY_TIMEOUT_S, Process, check_command
from .schema import Release
from .toml_writer import format_table

FAKETIME_LIBRARY = Path(
    f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1")
AGENT_CHECK_INTERVAL_S = 60
EXIT_BUILD_REFUSED = 3
EXIT_HANDOVER_REFUSED = 4
KERNEL_VXLAN_RECEIVE_PORT = 14789
GATEWAY_MAC = "02:00:a9:fe:00:01"
# The new process's request to freeze, and its last system call before it commits.
HANDOVER_SYSTEM_CALLS = {"prepared": ("sendmsg", 2), "frozen": ("rt_sigpending", 2)}


class HostNode(Node):
    """An unmanaged host runs overlayd too, but that carries no frame until the host is adopted."""

    def __init__(self, environment: Environment, host: Host, disk: Disk | None,
                 shared_directory: Path, has_fake_clock: bool) -> None:
        super().__init__(environment, host.name, disk)
        self.host = host
        self.release = host.release
        self.files = HostFiles(host.name)
        self.is_unmanaged = host.build == "stock"
        self.build = "overlayd" if self.is_unmanaged else host.build
        self.agent: Process | None = None
        self.boot_count = 0
        self.has_booted = asyncio.Event()
        self.has_booted.set()
        self._is_changing_owner = False
        self._is_recorded_down = not self.is_unmanaged
        self._clock_offset_s = 0.0
        self._disk_recovery: asyncio.Task[None] | None = None
        self._process_environment: dict[str, str] = {}
        self.files.runtime_directory.mkdir(parents=True)
        state_directory = disk.directory if disk else shared_directory / host.name
        state_directory.mkdir(exist_ok=True)
        self.files.config.write_text(self._format_config(state_directory))
        if has_fake_clock:
            self._install_fake_clock()

    def _list_endpoints(self) -> list[str]:
        endpoints = [f"{address}:{CONTROLLER_PORT}"
                     for address in self.environment.fleet.controllers.values()]
        rotation = self.host.index % len(endpoints)
        return endpoints[rotation:] + endpoints[:rotation]

    def _format_config(self, state_directory: Path) -> str:
        fleet, credentials = self.environment.fleet, self.files.credentials_directory
        return "".join([
            format_table({
                "name": self.name, "address": self.host.address,
                "control_key_file": credentials / "control.key",
                "underlay_mtu": self.environment.underlay.mtu,
                "state_directory": state_directory,
                "runtime_directory": self.files.runtime_directory,
                "workers": fleet.table.workers, "busy_poll_us": fleet.table.busy_poll_us,
                "coalesce_us": fleet.table.coalesce_us}),
            format_table({
                "endpoints": self._list_endpoints(),
                "server_name": "overlay-controller", "ca_file": credentials / "ca.pem",
                "certificate_file": credentials / "certificate.pem",
                "key_file": credentials / "key.pem"}, "[controller]"),
            format_table(self._build_uplink_table(), "[uplink]")])

    def _build_uplink_table(self) -> JsonObject:
        if self.is_unmanaged:
            return {"type": "udp", "vxlan_receive_port": KERNEL_VXLAN_RECEIVE_PORT}
        match self.environment.fleet.table.uplink:
            case "vhost-user":
                return {"type": "vhost-user", "socket_paths": [self.files.uplink_socket],
                        "next_hop_mac": GATEWAY_MAC}
            case "af-xdp":
                return {"type": "af-xdp", "interface": "eth0", "next_hop_mac": GATEWAY_MAC}
        return {"type": "udp"}

    def _install_fake_clock(self) -> None:
        if not FAKETIME_LIBRARY.exists():
            raise LabError(f"step_clock needs {FAKETIME_LIBRARY}; install libfaketime")
        self._process_environment = {
            "LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME_NO_CACHE": "1",
            "FAKETIME_TIMESTAMP_FILE": str(self.files.clock_offset),
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1", "NO_FAKE_STAT": "1"}
        self._write_clock_offset()

    def _write_clock_offset(self) -> None:
        temporary = self.files.clock_offset.with_suffix(".new")
        temporary.write_text(f"{self._clock_offset_s:+f}\n")
        temporary.replace(self.files.clock_offset)

    def step_clock(self, step_s: float) -> None:
        """Steps the wall clock that this host's processes read, and no other."""
        if not self._process_environment:
            raise LabError(f"{self.name} has the machine's clock: only hosts that the scenario "
                           "file names in a step_clock step have their own")
        self._clock_offset_s += step_s
        self._write_clock_offset()

    def _spawn(self, build: str, release: Release, *options: str,
               wrapper: Sequence[str] = ()) -> Process:
        environment = self.environment
        program = environment.get_program(build, release)
        return environment.supervisor.start_process(
            self.name, [*wrapper, program, "--config", self.files.config,
                        "--log-level", environment.options.log_level, *options],
            self.name, self._process_environment)

    def record_live(self, monotonic_ns: int | None = None, **keys: int) -> None:
        environment = self.environment
        time_ns = (environment.get_time_ns() if monotonic_ns is None
                   else monotonic_ns + environment.clock_offset_ns)
        self._is_recorded_down = False
        environment.add_record("host_live", time_ns, host=self.name,
                               build="stock" if self.is_unmanaged else self.build,
                               is_previous_release=self.release == "previous", **keys)

    def begin_owner_change(self) -> None:
        self._is_changing_owner = True

    def end_owner_change(self, is_unmanaged: bool) -> None:
        self._is_changing_owner, self.is_unmanaged = False, is_unmanaged
        if is_unmanaged or not self._is_recorded_down:
            self.record_live()

    def _record_down(self, cause: str) -> None:
        """The kernel of an unmanaged host forwards whatever happens to its idle overlayd."""
        if self.is_unmanaged and not self._is_changing_owner and cause != "power_loss":
            return
        self._is_recorded_down = True
        self.environment.add_record("host_down", self.environment.get_time_ns(), host=self.name,
                                    cause=cause)

    async def start(self) -> None:
        started_ns = self.environment.get_time_ns()
        self.process = self._spawn(self.build, self.release)
        ready_ns = await self.process.wait_until_ready()
        if self._is_recorded_down:
            self.record_live(ready_ns, started_ns=started_ns)

    async def start_agent(self) -> None:
        """It runs for good, also while the host is adopted. The lab's devices have no other source
        of forwarding entries, which is what --force is for."""
        self.agent = self.environment.supervisor.start_process(
            f"{self.name}-agent",
            [self.environment.get_program("overlay-adopt", "current"), "sync", "--host", self.name,
             "--interval", str(AGENT_CHECK_INTERVAL_S), "--force",
             "--credentials", self.files.credentials_directory,
             "--controller", ",".join(self._list_endpoints())], self.name)
        await self.agent.wait_until_ready()

    async def stop(self, cause: str) -> None:
        self._record_down(cause)
        await super().stop(cause)
        if cause == "power_loss":
            shutil.rmtree(self.files.runtime_directory)
            self.files.runtime_directory.mkdir()

    def pause(self, cause: str = "pause") -> None:
        self._record_down(cause)
        super().pause()

    def resume(self) -> None:
        super().resume()
        if self._is_recorded_down:
            self.record_live()

    async def query_daemon(self, command: str) -> JsonObject:
        return dict(json.loads(await check_command(
            [self.environment.get_program("overlayd", self.release), "--config", self.files.config,
             command, "--json"], self.name)))

    def mark_disk_damaged(self) -> None:
        """The disk need not hold a confirmed stage until the host confirms one again."""
        async def wait_for_confirmation() -> None:
            while True:
                await asyncio.sleep(0.2)
                with contextlib.suppress(LabError):
                    if (await self.query_daemon("status"))["confirmed_assignment"]:
                        return

        if self._disk_recovery is not None:
            self._disk_recovery.cancel()
        self._disk_recovery = asyncio.create_task(wait_for_confirmation())

    def _is_disk_damaged(self) -> bool:
        return self._disk_recovery is not None and not self._disk_recovery.done()

    async def sample_disk(self) -> None:
        """Records the saved assignment of a host in any state, if its disk is readable now."""
        start_ns, was_damaged = self.environment.get_time_ns(), self._is_disk_damaged()
        with contextlib.suppress(LabError):
            assignment = (await self.query_daemon("saved-state"))["assignment"]
            if assignment and not (was_damaged or self._is_disk_damaged()):
                self.environment.add_record(
                    "disk_sample", start_ns, end_ns=self.environment.get_time_ns(), host=self.name,
                    stage=assignment["stage"], epoch=assignment["epoch"])

    async def record_saved_stage(self) -> None:
        """Reads the disk of the stopped host. A disk without an assignment means legacy."""
        if self._is_disk_damaged():
            return
        assignment = (await self.query_daemon("saved-state"))["assignment"]
        assignment = assignment or {"stage": "legacy", "epoch": 0}
        self.environment.add_record("saved_stage", self.environment.get_time_ns(), host=self.name,
                                    stage=assignment["stage"], epoch=assignment["epoch"])

    async def require_refusal(self, build: str, release: Release, is_handover: bool) -> None:
        """Starts `build`, which must exit with a refusal without having become ready."""
        process = self._spawn(build, release, *(["--handover"] if is_handover else []))
        process.is_exit_expected = True
        await asyncio.wait([process.exit_code, process.ready_time_ns], timeout=READY_TIMEOUT_S,
                           return_when=asyncio.FIRST_COMPLETED)
        if process.ready_time_ns.done():
            raise LabError(f"{build} became ready on {self.name}; expected a refusal")
        if process.is_running or process.exit_code.result() not in (EXIT_BUILD_REFUSED,
                                                                    EXIT_HANDOVER_REFUSED):
            raise LabError(f"expected a refusal of {build}, but {process.describe_failure()}")

    async def hand_over(self, build: str, release: Release) -> None:
        old_process = self.get_process()
        old_process.is_exit_expected = True
        self.process = self._spawn(build, release, "--handover")
        self.build, self.release = build, release
        self.record_live(await self.process.wait_until_ready())
        await asyncio.wait([old_process.exit_code], timeout=READY_TIMEOUT_S)
        if old_process.is_running or old_process.exit_code.result() != 0:
            raise LabError(f"after a handover the old process of {old_process.describe_failure()}")

    async def abort_handover(self, build: str, release: Release, phase: str) -> None:
        """Has strace kill the new process in `phase`. The old one must keep serving."""
        call, number = HANDOVER_SYSTEM_CALLS[phase]
        process = self._spawn(build, release, "--handover", wrapper=[
            "strace", "--daemonize", "--output=/dev/null", f"--trace={call}",
            f"--inject={call}:signal=KILL:when={number}"])
        process.is_exit_expected = True
        await asyncio.wait([process.exit_code], timeout=READY_TIMEOUT_S)
        if process.is_running or process.exit_code.result() != -signal.SIGKILL:
            raise LabError(f"expected a kill at {call} number {number}, but "
                           f"{process.describe_failure()}")
