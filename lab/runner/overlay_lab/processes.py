"""Child processes: start in a namespace, readiness, signals and unexpected exits."""

import asyncio
import contextlib
import dataclasses
import itertools
import os
import shlex
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from . import linux, sandbox
from .errors import LabError

SO_TIMESTAMPNS = 35
CPU_CLOCK_SCHED = 2
READY_TIMEOUT_S = 90.0
LOG_TAIL_BYTES = 1500

Arguments = Sequence[str | Path]


def _spawn(arguments: Arguments, namespace: str | None, environment: Mapping[str, str],
           stdout: int, stderr: int, stdin: int = subprocess.DEVNULL
           ) -> "subprocess.Popen[bytes]":
    with sandbox.enter_namespace(namespace):
        try:
            return subprocess.Popen(arguments, env={**os.environ, **environment}, stdin=stdin,
                                    stdout=stdout, stderr=stderr, start_new_session=True)
        except OSError as error:
            raise LabError(f"cannot start {arguments[0]}: {error.strerror}") from error


def _watch_exit(child: "subprocess.Popen[bytes]",
                before_reaping: Callable[[], object] = lambda: None) -> "asyncio.Future[int]":
    loop = asyncio.get_running_loop()
    exit_code = loop.create_future()
    descriptor = os.pidfd_open(child.pid)

    def reap_child() -> None:
        loop.remove_reader(descriptor)
        os.close(descriptor)
        before_reaping()
        exit_code.set_result(child.wait())

    loop.add_reader(descriptor, reap_child)
    return exit_code


def describe_exit(exit_code: int) -> str:
    if exit_code < 0:
        return f"was terminated by {signal.Signals(-exit_code).name}"
    return f"exited with status {exit_code}"


@dataclasses.dataclass(frozen=True)
class CommandResult:
    command_line: str
    exit_code: int
    stdout: str
    stderr: str

    def require_success(self) -> str:
        """Returns the standard output."""
        if self.exit_code != 0:
            output = (self.stdout + self.stderr).strip()[-LOG_TAIL_BYTES:]
            raise LabError(f"`{self.command_line}` {describe_exit(self.exit_code)}: {output}")
        return self.stdout


async def run_command(arguments: Arguments, namespace: str | None = None,
                      environment: Mapping[str, str] | None = None,
                      input_text: str = "",
                      on_start: Callable[[int], object] = lambda pid: None) -> CommandResult:
    """Runs a program to its end. Cancellation kills it."""
    stdin, stdout, stderr = (tempfile.TemporaryFile("w+", dir=sandbox.WORK_DIRECTORY,
                                                    errors="replace") for _ in range(3))
    with stdin, stdout, stderr:
        stdin.write(input_text)
        stdin.seek(0)
        child = _spawn(arguments, namespace, environment or {}, stdout.fileno(), stderr.fileno(),
                       stdin.fileno())
        on_start(child.pid)
        try:
            exit_code = await asyncio.shield(_watch_exit(child))
        finally:
            child.kill()
        stdout.seek(0)
        stderr.seek(0)
        return CommandResult(shlex.join(map(str, arguments))[:300], exit_code, stdout.read(),
                             stderr.read())


async def check_command(arguments: Arguments, namespace: str | None = None,
                        input_text: str = "") -> str:
    """Runs a program that must succeed, and returns its standard output."""
    return (await run_command(arguments, namespace, input_text=input_text)).require_success()


async def run_ip_commands(namespace: str, commands: Sequence[str], program: str = "ip") -> None:
    """Runs iproute2 commands in one process."""
    await check_command([program, "-batch", "-"], namespace, "\n".join(commands) + "\n")


class Process:
    """A long-running child. Its exit fails the run unless `is_exit_expected` is set."""

    def __init__(self, name: str, child: "subprocess.Popen[bytes]", log_path: Path) -> None:
        self.name = name
        self.pid = child.pid
        self.log_path = log_path
        self.is_exit_expected = False
        self._cpu_ns = 0
        self.exit_code = _watch_exit(child, self.get_cpu_ns)
        self.ready_time_ns: asyncio.Future[int] = asyncio.get_running_loop().create_future()

    @property
    def is_running(self) -> bool:
        return not self.exit_code.done()

    def get_cpu_ns(self) -> int:
        """Returns the CPU time so far, in user and kernel mode."""
        if self.is_running:
            clock_id = (~self.pid << 3) | CPU_CLOCK_SCHED  # As clock_getcpuclockid() builds it.
            self._cpu_ns = time.clock_gettime_ns(clock_id)
        return self._cpu_ns

    def send_signal(self, number: int) -> None:
        if self.is_running:
            os.kill(self.pid, number)

    def pause(self) -> None:
        """Signals every thread. The others would run on while the main one waits in the kernel."""
        self.send_signal(signal.SIGSTOP)
        if self.is_running:
            for path in Path(f"/proc/{self.pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    linux.signal_thread(self.pid, int(path.name), signal.SIGSTOP)

    def mark_ready(self, time_ns: int) -> None:
        if not self.ready_time_ns.done():
            self.ready_time_ns.set_result(time_ns)

    async def stop(self, number: int = signal.SIGKILL) -> int:
        self.is_exit_expected = True
        self.send_signal(number)
        return await self.wait_for_exit()

    async def wait_for_exit(self) -> int:
        return await asyncio.shield(self.exit_code)

    async def wait_until_ready(self) -> int:
        """Returns the monotonic time of the readiness notification."""
        await asyncio.wait([self.ready_time_ns, self.exit_code], timeout=READY_TIMEOUT_S,
                           return_when=asyncio.FIRST_COMPLETED)
        if self.ready_time_ns.done():
            return self.ready_time_ns.result()
        raise LabError(self.describe_failure())

    def describe_failure(self) -> str:
        cause = (f"was not ready within {READY_TIMEOUT_S:.0f} s" if self.is_running
                 else describe_exit(self.exit_code.result()))
        with self.log_path.open("rb") as log:
            log.seek(max(0, self.log_path.stat().st_size - LOG_TAIL_BYTES))
            tail = log.read().decode(errors="replace").strip()
        return f"{self.name} {cause}; its log ends with:\n{tail}"


class Supervisor:
    """Starts long-running children, each with the log file `log_directory`/NAME.log."""

    def __init__(self, log_directory: Path, report_failure: Callable[[str], None]) -> None:
        self.log_directory = log_directory
        self._report_failure = report_failure
        self.processes: list[Process] = []
        self._socket_numbers = itertools.count()
        log_directory.mkdir(parents=True, exist_ok=True)

    def start_process(self, name: str, arguments: Arguments, namespace: str | None,
                      environment: Mapping[str, str] | None = None) -> Process:
        """Starts a program that reports readiness with sd_notify."""
        socket_path = sandbox.WORK_DIRECTORY / f"notify{next(self._socket_numbers)}.sock"
        receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        receiver.bind(str(socket_path))
        environment = {**(environment or {}), "NOTIFY_SOCKET": str(socket_path)}
        process = self._start_logged_process(name, arguments, namespace, environment, None)
        loop = asyncio.get_running_loop()

        def close_receiver(_: object) -> None:
            loop.remove_reader(receiver)
            receiver.close()
            socket_path.unlink()

        loop.add_reader(receiver, _receive_notification, receiver, process)
        process.exit_code.add_done_callback(close_receiver)
        return process

    def start_lab_tool(self, name: str, arguments: Arguments, namespace: str | None) -> Process:
        """Starts a program that reports readiness by writing to its standard output."""
        read_end, write_end = os.pipe()
        process = self._start_logged_process(name, arguments, namespace, {}, write_end)
        os.close(write_end)
        loop = asyncio.get_running_loop()

        def read_output() -> None:
            if os.read(read_end, 65536):
                process.mark_ready(time.monotonic_ns())
            else:
                loop.remove_reader(read_end)
                os.close(read_end)

        loop.add_reader(read_end, read_output)
        return process

    def start_descriptor_holder(self, name: str, namespace: str, descriptor: int) -> Process:
        """Starts a process that only keeps `descriptor` open, as its standard input."""
        return self._start_logged_process(name, ["sleep", "infinity"], namespace, {}, None,
                                          descriptor)

    def _start_logged_process(self, name: str, arguments: Arguments, namespace: str | None,
                              environment: Mapping[str, str], stdout: int | None,
                              stdin: int = subprocess.DEVNULL) -> Process:
        log_path = self.log_directory / f"{name}.log"
        with log_path.open("ab") as log:
            child = _spawn(arguments, namespace, environment, stdout or log.fileno(), log.fileno(),
                           stdin)
        process = Process(name, child, log_path)
        self.processes.append(process)

        def check_exit(_: object) -> None:
            if not process.is_exit_expected:
                self._report_failure(process.describe_failure())

        process.exit_code.add_done_callback(check_exit)
        return process


def _receive_notification(receiver: socket.socket, process: Process) -> None:
    message, ancillary, _, _ = receiver.recvmsg(4096, socket.CMSG_SPACE(16))
    if b"READY=1" in message.split(b"\n"):
        # The kernel's timestamp excludes this event loop's delay, which would count as downtime.
        seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
        age_ns = max(0, time.time_ns() - (seconds * 10**9 + nanoseconds))
        process.mark_ready(time.monotonic_ns() - age_ns)
