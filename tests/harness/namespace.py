"""Commands, waits and network namespaces."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    """A command has failed, or a wait has timed out."""


def run_command(*arguments, check=True, input_text=None, timeout_s=120, **options):
    words = [str(argument) for argument in arguments]
    result = subprocess.run(
        words, capture_output=True, text=True, input=input_text, timeout=timeout_s, **options
    )
    if check and result.returncode != 0:
        raise SetupError(
            f"`{' '.join(words)}` exited {result.returncode}: {result.stdout}{result.stderr}"
        )
    return result


def poll_until(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def wait_until(predicate, description, timeout_s=30):
    if not poll_until(predicate, timeout_s):
        raise SetupError(f"timeout after {timeout_s} s waiting until {description}")


class Namespace:
    """A network namespace of `fleet`, which deletes it and ends its processes."""

    def __init__(self, fleet, name):
        self.fleet, self.name = fleet, name
        self._processes = []
        run_command("ip", "netns", "add", name)
        fleet.namespaces.append(self)
        self.run_shell("ip link set lo up")

    def run_command(self, *arguments, **options):
        return run_command("nsenter", f"--net=/run/netns/{self.name}", *arguments, **options)

    def run_shell(self, script, **options):
        return self.run_command("sh", "-ec", script, **options).stdout

    def start_process(self, log_name, *arguments, **options):
        """Appends the output to NAME-`log_name`.log in the fleet's directory."""
        with self.get_log_path(log_name).open("a") as log:
            process = subprocess.Popen(
                ["ip", "netns", "exec", self.name, *map(str, arguments)],
                stdout=log,
                stderr=log,
                **options,
            )
        self._processes.append(process)
        return process

    def set_receive_cpu(self, device_pattern, cpu):
        """Makes veth pairs FIFO like a wire or a TAP device. They have a queue per CPU."""
        mask = f"{1 << cpu % 32:x}" + ",0" * (cpu // 32)
        run_command("ip", "netns", "exec", self.name, "sh", "-ec",
                    f"for path in /sys/class/net/{device_pattern}/queues/rx-*/rps_cpus; "
                    f"do grep -q [1-9a-f] $path || echo {mask} > $path; done")

    def get_log_path(self, log_name):
        return self.fleet.directory / f"{self.name}-{log_name}.log"

    @contextlib.contextmanager
    def enter_namespace(self):
        """The sockets and devices that this thread opens meanwhile belong to the namespace."""
        with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{self.name}") as own:
            if LIBC.setns(own.fileno(), 0) != 0:
                raise SetupError(f"setns({self.name}) failed with errno {ctypes.get_errno()}")
            try:
                yield
            finally:
                LIBC.setns(original.fileno(), 0)

    def delete_namespace(self):
        for pid in run_command("ip", "netns", "pids", self.name).stdout.split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        for process in self._processes:
            process.kill()
            process.wait()
        run_command("ip", "netns", "delete", self.name)
        self.fleet.namespaces.remove(self)
