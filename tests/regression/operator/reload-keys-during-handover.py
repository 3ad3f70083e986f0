#!/usr/bin/env python3
"""BK6, RS14: a handover discards the keys of a `reload-keys` that exited 0 while the handover
waited.

h1 is handed over to overlayd-vxlan, which waits until the lease of the stopped host h3 has
expired. Step 1 of the key rotation runs meanwhile, and step 2 afterwards. --control runs step 1
after the handover.
"""
import shutil
import signal
import time

from harness import IS_CONTROL, SetupError, run_scenario, wait_until
from operator_setup import OperatorFleet, Stream

# The time between two hosts' reloads within one step of the rotation.
HOST_INTERVAL_SECONDS = 15


def test_reload_during_handover(fleet):
    fleet.start_fleet(3)
    old_key, new_key = (fleet.credentials / "control.key").read_text(), "ab" * 32 + "\n"

    def reload_keys(index, content):
        (fleet.credentials / "control.key").write_text(content)
        fleet.run_overlayctl("credentials", fleet.credentials)
        shutil.copy(
            fleet.credentials / f"hosts/h{index}/control.key", fleet.directory / f"h{index}/host"
        )
        # An operator repeats a refused command.
        wait_until(
            lambda: fleet.get_host(index).run_overlayd("reload-keys", check=False).returncode == 0,
            f"reload-keys exits 0 on h{index}",
            20,
        )

    def wait_for_handover():
        wait_until(
            lambda: fleet.get_host(1).get_status().get("pid") == process.pid, "the handover commits"
        )

    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    stream = Stream(3, 1)
    time.sleep(1)
    fleet.get_host(3).stop_daemon(signal.SIGKILL)
    stream.finish_stream(0)
    fleet.run_overlayctl("rollback", "legacy", "--force")
    wait_until(
        lambda: fleet.get_host(1).get_status()["assignment"]["stage"] == "legacy",
        "h1 is assigned legacy",
    )
    process = fleet.get_host(1).start_daemon("--handover", build="overlayd-vxlan", waits=False)
    wait_until(
        lambda: "handover: retrying" in fleet.get_host("h1").read_log(), "the handover waits", 4
    )
    if IS_CONTROL:
        wait_for_handover()
    elif fleet.get_host(1).get_status()["pid"] == process.pid:
        raise SetupError("the handover committed before reload-keys")
    for index in (1, 2):
        reload_keys(index, old_key + new_key)
    wait_for_handover()

    stream = Stream(2, 1)
    reload_keys(2, new_key + old_key)
    time.sleep(HOST_INTERVAL_SECONDS)
    invalid_count = fleet.get_host(1).get_status()["counters"]["drop_control_invalid"]
    reload_keys(1, new_key + old_key)
    counts = stream.finish_stream(5)
    return (
        counts["lost"] > 0,
        f"every reload-keys exited 0; h2 -> h1: {counts}; "
        f"drop_control_invalid on h1: {invalid_count}",
    )


run_scenario(test_reload_during_handover, OperatorFleet)
