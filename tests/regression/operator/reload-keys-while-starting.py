#!/usr/bin/env python3
"""BK6: `overlayd reload-keys` exits 0 on a host that waits for its witnesses, but has no effect.

h1 is powered off during a control key rotation, and boots while the controller is down. The
operator copies the current key file and runs reload-keys. --control copies the file before
overlayd starts.
"""
import shutil
import signal
import time

from harness import IS_CONTROL, poll_until, run_scenario, wait_until
from operator_setup import OperatorFleet, Stream

LIVE_TIMEOUT_SECONDS = 25


def test_reload_while_starting(fleet):
    fleet.start_fleet(3)

    def copy_key_file(index):
        shutil.copy(
            fleet.credentials / f"hosts/h{index}/control.key", fleet.directory / f"h{index}/host"
        )

    fleet.get_host(1).stop_daemon(signal.SIGKILL)
    shutil.rmtree(fleet.directory / "h1/run")
    old_key, new_key = (fleet.credentials / "control.key").read_text(), "ab" * 32 + "\n"
    for content in (old_key + new_key, new_key + old_key, new_key):
        (fleet.credentials / "control.key").write_text(content)
        fleet.run_overlayctl("credentials", fleet.credentials)
        for index in (2, 3):
            copy_key_file(index)
            fleet.get_host(index).run_overlayd("reload-keys")
    fleet.stop_controller()

    if IS_CONTROL:
        copy_key_file(1)
    fleet.get_host(1).start_daemon(waits=False)
    wait_until(lambda: fleet.get_host(1).get_status(), "h1 answers on admin.sock")
    time.sleep(2)
    copy_key_file(1)
    result = fleet.get_host(1).run_overlayd("reload-keys", check=False)
    if result.returncode != 0:
        return False, f"reload-keys was refused: {result.output.strip()}"
    if not poll_until(lambda: fleet.get_host(1).get_status()["is_live"], LIVE_TIMEOUT_SECONDS):
        return True, (
            f"reload-keys exited 0, and {LIVE_TIMEOUT_SECONDS} s later h1 still forwards nothing "
            f"although both witnesses are up: {fleet.get_host(1).get_status()['error']}"
        )
    stream = Stream(2, 1)
    time.sleep(1)
    counts = stream.finish_stream(5)
    return counts["lost"] > 0, f"h1 became live; h2 -> h1: {counts}"


run_scenario(test_reload_while_starting, OperatorFleet)
