"""The supervised processes that faults act on: hosts, controllers and etcd members."""

import abc
import signal

from .disks import Disk
from .environment import Environment
from .errors import LabError
from .processes import Process
from .schema import Release


class Node(abc.ABC):
    """One process at a time, in the network namespace of the same name."""

    def __init__(self, environment: Environment, name: str, disk: Disk | None = None) -> None:
        self.environment = environment
        self.name = name
        self.disk = disk
        self.release: Release = "current"
        self.process: Process | None = None

    @abc.abstractmethod
    async def start(self) -> None:
        """Starts the process."""

    def get_process(self) -> Process:
        if self.process is None or self.process.is_exit_expected:
            raise LabError(f"{self.name} is not running")
        return self.process

    def get_disk(self) -> Disk:
        if self.disk is None:
            raise LabError(f"{self.name} has no disk of its own")
        return self.disk

    async def stop(self, cause: str) -> None:
        """`cause` is "stop", "kill" or "power_loss"."""
        await self.get_process().stop(signal.SIGTERM if cause == "stop" else signal.SIGKILL)
        if cause == "power_loss" and self.disk is not None:
            await self.disk.discard_unsynced_writes()

    def pause(self, cause: str = "pause") -> None:
        self.get_process().pause()

    def resume(self) -> None:
        self.get_process().send_signal(signal.SIGCONT)
