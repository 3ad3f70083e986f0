#!/usr/bin/env python3
"""B4, CT3, IN6: after `overlayd --handover` as root, the service's user cannot read the saved
state.

overlayd on h1 runs as an unprivileged user, as in overlayd.service. root runs the handover that
docs/overlayd.md gives. Later the service starts again without a controller.
--control runs the handover as the service's user, as `systemctl reload` does.
"""
import os
import shutil
import signal
import time

from harness import BIN_DIRECTORY, IS_CONTROL, poll_until, run_command, run_scenario, wait_until
from operator_setup import OperatorFleet

SERVICE_USER_ID = 64123
CAPABILITIES = "+net_admin,+net_raw"


def test_handover_as_root(fleet):
    fleet.start_fleet(2)
    fleet.get_host(1).stop_daemon()
    program = shutil.copy(BIN_DIRECTORY / "overlayd", fleet.directory)
    run_command("chown", "-hR", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", fleet.directory / "h1")
    as_service_user = [
        "setpriv",
        f"--reuid={SERVICE_USER_ID}",
        f"--regid={SERVICE_USER_ID}",
        "--clear-groups",
        f"--inh-caps={CAPABILITIES}",
        f"--ambient-caps={CAPABILITIES}",
    ]

    def start_overlayd(prefix, *arguments):
        return fleet.start_process(
            "h1",
            "nsenter",
            "--net=/run/netns/h1",
            *prefix,
            program,
            "--config",
            fleet.get_host(1).config_path,
            *arguments,
        )

    def is_live():
        return fleet.get_host(1).get_status().get("is_live")

    start_overlayd(as_service_user)
    wait_until(is_live, "h1 is live")
    exit_status = start_overlayd(
        as_service_user if IS_CONTROL else [], "--handover", "--detach"
    ).wait(30)
    time.sleep(1)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")

    fleet.stop_controller()
    os.kill(fleet.get_host(1).get_status()["pid"], signal.SIGKILL)
    time.sleep(1)
    start_overlayd(as_service_user)
    has_restarted = poll_until(is_live, 15)
    print("\n".join(fleet.get_host("h1").read_log().splitlines()[-4:]))
    return not has_restarted, (
        f"the handover exited {exit_status} and h1 confirmed switched; after a restart "
        f"without a controller: is_live={has_restarted}, "
        f"assignment={fleet.get_host(1).get_status().get('assignment')}"
    )


run_scenario(test_handover_as_root, OperatorFleet)
