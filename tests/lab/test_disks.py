"""The disk faults do what they claim. Each test runs in a sandbox of its own."""

import asyncio
import errno
import multiprocessing
import os
import random
import sys

import pytest

from overlay_lab import sandbox
from overlay_lab.disks import Disk


def run_with_disk(function):
    async def run_function():
        disk = Disk(sandbox.WORK_DIRECTORY / "disk")
        await disk.create(32)
        await function(disk)
        return 0

    process = multiprocessing.Process(
        target=lambda: sys.exit(sandbox.run_in_sandbox(lambda: asyncio.run(run_function()))))
    process.start()
    process.join()
    assert process.exitcode == 0


def test_power_loss_keeps_only_synced_data():
    async def check_power_loss(disk):
        path = disk.directory / "file"
        with path.open("wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b" and not synced")
        await disk.discard_unsynced_writes()
        assert path.read_bytes() == b"synced"

    run_with_disk(check_power_loss)


def test_full_disk_refuses_writes_until_it_is_freed():
    async def check_full_disk(disk):
        disk.fill()
        with pytest.raises(OSError) as error:
            (disk.directory / "file").write_bytes(b"x" * 500)
        assert error.value.errno == errno.ENOSPC
        disk.release_space()
        assert (disk.directory / "file").write_bytes(b"x" * 500) == 500

    run_with_disk(check_full_disk)


def test_stale_corrupt_and_empty_content():
    async def check_content(disk):
        path = disk.directory / "file"
        path.write_bytes(b"old")
        disk.save_snapshot()
        path.write_bytes(b"new")
        disk.restore_snapshot()
        assert path.read_bytes() == b"old"
        disk.corrupt_files(random.Random(1))
        assert sum(a != b for a, b in zip(path.read_bytes(), b"old", strict=True)) == 1
        disk.erase()
        assert list(disk.directory.iterdir()) == []

    run_with_disk(check_content)
