"""Disks: ext4 on a loop device over an unlinked file, so that fsync and power loss are real."""

import asyncio
import errno
import fcntl
import os
import random
import shutil
import struct
import tempfile
from pathlib import Path

from . import linux
from .errors import LabError
from .processes import check_command

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
FILLER_NAME = "filler"


class Disk:
    """A file system at `mount_point`. Its data directory is `directory`."""

    def __init__(self, mount_point: Path) -> None:
        self._mount_point = mount_point
        self._image = tempfile.TemporaryFile()
        self._image_path = f"/proc/{os.getpid()}/fd/{self._image.fileno()}"
        self._snapshot = mount_point.with_name(mount_point.name + "-snapshot")
        self.directory = mount_point / "state"

    async def create(self, size_mib: int) -> None:
        self._image.truncate(size_mib << 20)
        self._mount_point.mkdir(parents=True)
        await check_command(["mkfs.ext4", "-q", "-m0", "-b4096", "-E",
                             "nodiscard,lazy_itable_init,lazy_journal_init", self._image_path])
        await self._mount()
        self.directory.mkdir()
        await asyncio.to_thread(self._sync_directory, self._mount_point)

    async def _mount(self) -> None:
        await check_command(["mount", "--no-canonicalize", "-t", "ext4", "-o",
                             "loop,noinit_itable", self._image_path, self._mount_point])

    @staticmethod
    def _sync_directory(path: Path) -> None:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    async def discard_unsynced_writes(self) -> None:
        """Shuts the file system down without flushing, then replays its journal."""
        await asyncio.to_thread(self._shut_down)
        await self._mount()

    def _shut_down(self) -> None:
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN,
                        struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        linux.umount(self._mount_point)

    def erase(self) -> None:
        shutil.rmtree(self.directory)
        self.directory.mkdir()

    def save_snapshot(self) -> None:
        shutil.rmtree(self._snapshot, ignore_errors=True)
        self._snapshot.mkdir()
        for path in self._list_files():
            target = self._snapshot / path.relative_to(self.directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            try:
                shutil.copy(path, target)
            except FileNotFoundError:
                continue  # A temporary file that the running host has renamed.

    def restore_snapshot(self) -> None:
        if not self._snapshot.exists():
            raise LabError(f"{self._mount_point.name}: a stale disk needs an earlier snapshot_disk")
        shutil.rmtree(self.directory)
        shutil.copytree(self._snapshot, self.directory)

    def corrupt_files(self, generator: random.Random) -> None:
        """Inverts one byte of every file."""
        paths = [path for path in self._list_files() if path.stat().st_size > 0]
        if not paths:
            raise LabError(f"{self.directory} has no file to corrupt")
        for path in paths:
            content = bytearray(path.read_bytes())
            content[generator.randrange(len(content))] ^= 0xFF
            path.write_bytes(content)

    def fill(self) -> None:
        """Allocates every free block."""
        with (self._mount_point / FILLER_NAME).open("ab") as filler:
            size, chunk_size = filler.tell(), 1 << 20
            while chunk_size >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, chunk_size)
                    size += chunk_size
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    chunk_size //= 2

    def release_space(self) -> None:
        (self._mount_point / FILLER_NAME).unlink(missing_ok=True)

    def _list_files(self) -> list[Path]:
        return sorted(path for path in self.directory.rglob("*") if path.is_file())
