"""A runtime directory on a tmpfs that another program fills."""
import contextlib
import os
import subprocess

import pytest
from harness import wait_until
from windowed_stream import FrameStream


def fill_directory(directory):
    with contextlib.suppress(OSError), open(directory / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))


@pytest.fixture
def hosts(fleet):
    """Two hosts at `switched`. The first has started on a full runtime directory."""
    full_host, peer = fleet.add_host(), fleet.add_host()
    full_host.runtime_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs",
                    full_host.runtime_directory], check=True)
    fill_directory(full_host.runtime_directory)
    fleet.controller.assign_stage("switched")
    full_host.start_daemon()
    peer.start_daemon()
    fleet.wait_until_confirmed()
    yield full_host, peer
    subprocess.run(["umount", "--lazy", full_host.runtime_directory], check=True)


def check_traffic(source, destination):
    with FrameStream(source.open_guest(), destination.open_guest()) as stream:
        stream.wait_for_progress()


def test_error_is_reported_until_the_files_are_written_again(fleet, hosts):
    full_host, _ = hosts
    wait_until(lambda: "No space left" in fleet.controller.get_status(full_host.name).error)
    os.unlink(full_host.runtime_directory / "filler")
    wait_until(lambda: not fleet.controller.get_status(full_host.name).error)
    assert (full_host.runtime_directory / "record").stat().st_size > 0
    wait_until((full_host.runtime_directory / "state-copy").exists)


def test_handover_loses_nothing(hosts):
    full_host, peer = hosts
    check_traffic(peer, full_host)
    peer.cut_power()
    peer.start_daemon()
    with (FrameStream(peer.open_guest(), full_host.open_guest()) as inbound,
          FrameStream(full_host.open_guest(), peer.open_guest()) as outbound):
        for _ in range(2):
            inbound.wait_for_progress()
            outbound.wait_for_progress()
            full_host.hand_over()
        inbound.wait_for_progress()
        outbound.wait_for_progress()


def test_restart_waits_for_the_lost_fences_and_then_forwards(hosts):
    full_host, peer = hosts
    check_traffic(peer, full_host)
    full_host.process.kill()
    full_host.start_daemon()
    assert "fence has expired" in full_host.process.read_log()
    check_traffic(peer, full_host)
    check_traffic(full_host, peer)
