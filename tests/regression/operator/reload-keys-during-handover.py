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

from operator_fleet import IS_CONTROL, SetupError, Stream, require_condition, run_test

# The time between two hosts' reloads within one step of the rotation.
HOST_INTERVAL_SECONDS = 15


def test_reload_during_handover(fleet):
    fleet.start_fleet(3)
    old_key, new_key = (fleet.credentials / "control.key").read_text(), "ab" * 32 + "\n"

    def reload_keys(index, content):
        (fleet.credentials / "control.key").write_text(content)
        fleet.run_ctl("credentials", fleet.credentials)
        shutil.copy(
            fleet.credentials / f"hosts/h{index}/control.key", fleet.directory / f"h{index}/host"
        )
        # An operator repeats a refused command.
        require_condition(
            lambda: fleet.run_overlayd(index, "reload-keys", check=False).returncode == 0,
            f"reload-keys exits 0 on h{index}",
            20,
        )

    def wait_for_handover():
        require_condition(
            lambda: fleet.get_host_status(1).get("pid") == process.pid, "the handover commits"
        )

    fleet.run_ctl("stage", "switched", "--all", "--wait")
    stream = Stream(3, 1)
    time.sleep(1)
    fleet.stop_daemon(3, signal.SIGKILL)
    stream.finish_stream(0)
    fleet.run_ctl("rollback", "legacy", "--force")
    require_condition(
        lambda: fleet.get_host_status(1)["assignment"]["stage"] == "legacy", "h1 is assigned legacy"
    )
    process = fleet.start_daemon(1, "--handover", build="overlayd-vxlan", should_wait=False)
    require_condition(lambda: "handover: retrying" in fleet.read_log("h1"), "the handover waits", 4)
    if IS_CONTROL:
        wait_for_handover()
    elif fleet.get_host_status(1)["pid"] == process.pid:
        raise SetupError("the handover committed before reload-keys")
    for index in (1, 2):
        reload_keys(index, old_key + new_key)
    wait_for_handover()

    stream = Stream(2, 1)
    reload_keys(2, new_key + old_key)
    time.sleep(HOST_INTERVAL_SECONDS)
    invalid_count = fleet.get_host_status(1)["counters"]["drop_control_invalid"]
    reload_keys(1, new_key + old_key)
    counts = stream.finish_stream(5)
    return (
        counts["lost"] > 0,
        f"every reload-keys exited 0; h2 -> h1: {counts}; "
        f"drop_control_invalid on h1: {invalid_count}",
    )


run_test(test_reload_during_handover)
