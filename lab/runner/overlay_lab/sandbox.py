"""The lab's own PID and mount namespaces, and the network namespaces inside them.

The lab is process 1 of its PID namespace and mounts a private tmpfs on /run. However it ends,
the kernel then kills its processes and releases its mounts, loop devices and network namespaces.
"""

import contextlib
import itertools
import os
import resource
import select
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

from . import linux
from .errors import LabError

PRIVATE_MOUNT = Path("/run")
WORK_DIRECTORY = PRIVATE_MOUNT / "lab"
NAMESPACE_DIRECTORY = PRIVATE_MOUNT / "netns"
THREAD_NAMESPACE = "/proc/thread-self/ns/net"
# A new namespace inherits these from the machine, and the kernel's default for each is 0.
INHERITED_IPV4_SETTINGS = ("arp_announce", "arp_filter", "arp_ignore", "forwarding", "proxy_arp",
                           "rp_filter")
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def run_in_sandbox(function: Callable[[], int]) -> int:
    """Calls `function` in a child process in new namespaces and returns its exit status."""
    parent_descriptor = os.pidfd_open(os.getpid())
    try:
        linux.unshare(linux.CLONE_NEWPID)
    except PermissionError as error:
        raise LabError("creating namespaces needs root (CAP_SYS_ADMIN); use sudo") from error
    child_pid = os.fork()
    if child_pid == 0:
        _run_child(function, parent_descriptor)
    for number in STOP_SIGNALS:
        signal.signal(number, lambda received, _: os.kill(child_pid, received))
    exit_code = os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1])
    return exit_code if exit_code >= 0 else 128 - exit_code


def _run_child(function: Callable[[], int], parent_descriptor: int) -> None:
    exit_code = 1
    try:
        linux.set_parent_death_signal(signal.SIGKILL)
        has_parent_exited = bool(select.select([parent_descriptor], [], [], 0)[0])
        if not has_parent_exited:
            _prepare_process()
            exit_code = function()
    except Exception:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        os._exit(exit_code)


def _prepare_process() -> None:
    linux.unshare(linux.CLONE_NEWNS)
    linux.mount("none", Path("/"), flags=linux.MS_REC | linux.MS_PRIVATE)
    linux.mount("proc", Path("/proc"), "proc")
    linux.mount("tmpfs", PRIVATE_MOUNT, "tmpfs", options="mode=755,size=90%")
    WORK_DIRECTORY.mkdir()
    NAMESPACE_DIRECTORY.mkdir()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_namespace_path(name: str) -> Path:
    return NAMESPACE_DIRECTORY / name


@contextlib.contextmanager
def _restore_namespace() -> Iterator[None]:
    with open(THREAD_NAMESPACE, "rb") as original:
        try:
            yield
        finally:
            linux.setns(original.fileno(), linux.CLONE_NEWNET)


def create_namespace(name: str) -> None:
    """Creates a network namespace with the kernel's defaults. `ip netns` knows it as `name`."""
    path = get_namespace_path(name)
    path.touch(exist_ok=False)
    with _restore_namespace():
        linux.unshare(linux.CLONE_NEWNET)
        linux.mount(THREAD_NAMESPACE, path, flags=linux.MS_BIND)
        for scope, setting in itertools.product(("all", "default"), INHERITED_IPV4_SETTINGS):
            Path("/proc/sys/net/ipv4/conf", scope, setting).write_text("0")


@contextlib.contextmanager
def enter_namespace(name: str | None) -> Iterator[None]:
    """Moves this thread into a network namespace. The body must not await.

    None keeps the namespace that the lab was started in.
    """
    if name is None:
        yield
        return
    with _restore_namespace(), get_namespace_path(name).open("rb") as namespace:
        linux.setns(namespace.fileno(), linux.CLONE_NEWNET)
        yield
