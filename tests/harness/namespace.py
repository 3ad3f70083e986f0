"""Commands, waits and network namespaces."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
LIBC = ctypes.CDLL(None, use_errno=True)
SO_RCVBUFFORCE = 33

_wait_defaults = {"timeout_s": 30, "interval_s": 0.02}


class SetupError(Exception):
    """A command has failed, or a wait has timed out."""


def run_command(*arguments, check=True, input_text=None, timeout_s=120, **options):
    """The result's `output` is its stdout followed by its stderr."""
    words = [str(argument) for argument in arguments]
    result = subprocess.run(
        words, capture_output=True, text=True, errors="replace", input=input_text,
        timeout=timeout_s, **options
    )
    result.output = result.stdout + result.stderr
    if check and result.returncode != 0:
        raise SetupError(f"`{' '.join(words)}` exited {result.returncode}: {result.output}")
    return result


def run_shell(script, namespace_name=None, **options):
    """Returns stdout followed by stderr."""
    prefix = ["nsenter", f"--net=/run/netns/{namespace_name}"] if namespace_name else []
    return run_command(*prefix, "sh", "-ec", script, **options).output


def start_process(command, log_path, **options):
    """Appends stdout and stderr to `log_path`, unless `options` redirect them."""
    with log_path.open("a") as log:
        words = [str(word) for word in command]
        return subprocess.Popen(words, **{"stdout": log, "stderr": log, **options})


def print_logs(directory, line_count):
    for path in sorted(directory.glob("*.log")):
        if "etcd" not in path.name and path.is_file():
            lines = path.read_text(errors="replace").splitlines()[-line_count:]
            print(f"== {path.name}", *lines, sep="\n")


def set_wait_defaults(timeout_s, interval_s):
    """Sets the default timeout and the polling interval of all waits of this process."""
    _wait_defaults.update(timeout_s=timeout_s, interval_s=interval_s)


def poll_until(predicate, timeout_s=None):
    """Returns the first true result of `predicate`, or its false one after `timeout_s`."""
    deadline = time.monotonic() + (_wait_defaults["timeout_s"] if timeout_s is None else timeout_s)
    while not (result := predicate()) and time.monotonic() <= deadline:
        time.sleep(_wait_defaults["interval_s"])
    return result


def wait_until(predicate, description="the condition is true", timeout_s=None):
    """Returns the first true result of `predicate`. Raises SetupError after `timeout_s`."""
    timeout_s = _wait_defaults["timeout_s"] if timeout_s is None else timeout_s
    if result := poll_until(predicate, timeout_s):
        return result
    raise SetupError(f"timeout after {timeout_s} s waiting until {description}")


@contextlib.contextmanager
def enter_namespace(name):
    """The sockets and devices that this thread opens meanwhile belong to the namespace `name`.
    With None, the thread stays in its own."""
    if name is None:
        yield
        return
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{name}") as target:
        if LIBC.setns(target.fileno(), 0) != 0:
            raise SetupError(f"setns({name}) failed with errno {ctypes.get_errno()}")
        try:
            yield
        finally:
            LIBC.setns(original.fileno(), 0)


def open_socket(namespace_name, *arguments, buffer_size=64 << 20):
    """The `arguments` are those of socket.socket(), and `buffer_size` is for receiving."""
    with enter_namespace(namespace_name):
        connection = socket.socket(*arguments)
    connection.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, buffer_size)
    return connection


class Namespace:
    """A network namespace of `fleet`, which deletes it and ends its processes. With `is_local`, it
    is that of the test's own process."""

    def __init__(self, fleet, name, is_local=False):
        self.fleet, self.name, self.is_local = fleet, name, is_local
        self._processes = []
        fleet.namespaces.append(self)
        if not is_local:
            self.create_namespace()

    def create_namespace(self):
        run_command("ip", "netns", "add", self.name)
        self.run_shell("ip link set lo up")

    def get_command_prefix(self, mounts_sysfs=False):
        """With `mounts_sysfs`, a command has its own mount namespace, with the matching /sys."""
        if self.is_local:
            return []
        if mounts_sysfs:
            return ["ip", "netns", "exec", self.name]
        return ["nsenter", f"--net=/run/netns/{self.name}"]

    def run_command(self, *arguments, **options):
        options.setdefault("timeout_s", self.fleet.command_timeout_s)
        prefix = self.get_command_prefix(self.fleet.commands_mount_sysfs)
        return run_command(*prefix, *arguments, **options)

    def run_shell(self, script, **options):
        return self.run_command("sh", "-ec", script, **options).stdout

    def start_process(self, log_name, *arguments, **options):
        """Appends the output to NAME-`log_name`.log in the fleet's directory."""
        prefix = self.get_command_prefix(self.fleet.processes_mount_sysfs)
        process = start_process([*prefix, *arguments], self.get_log_path(log_name), **options)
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

    def enter_namespace(self):
        return enter_namespace(None if self.is_local else self.name)

    def delete_namespace(self):
        if not self.is_local:
            for pid in run_command("ip", "netns", "pids", self.name).stdout.split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            run_command("ip", "netns", "delete", self.name)
        for process in self._processes:
            process.kill()
            process.wait()
        self.fleet.namespaces.remove(self)
