"""Runs the agent of an unmanaged host, and reads what the controller says about it."""

import json

from harness import BIN_DIRECTORY, wait_until


def get_status(fleet):
    return json.loads(fleet.run_overlayctl("status", "--json").stdout)


def start_agent(fleet, host):
    """It has only the host's own credentials, and checks its entries too rarely to matter."""
    process = host.start_process(
        "command",
        BIN_DIRECTORY / "overlay-adopt", "sync", "--host", host.name, "--interval", 600,
        "--credentials", fleet.directory / "credentials" / "hosts" / host.name)

    def is_current():
        status = get_status(fleet)
        entry = next(entry for entry in status["hosts"] if entry["name"] == host.name)
        return entry["is_agent_connected"] and entry["applied_revision"] == status["revision"]

    wait_until(is_current, f"the agent of {host.name} has its tables")
    return process


def list_awaited_hosts(fleet):
    return [blocker["host"] for blocker in get_status(fleet)["move_blockers"]
            if blocker["reason"] == "unacknowledged"]


def list_destinations(host, mac):
    """Returns the hosts to which the VXLAN device of VNI 100 sends the frames for `mac`."""
    entries = json.loads(host.run_shell("bridge -json fdb show dev vxlan100"))
    return sorted(entry["dst"] for entry in entries if entry["mac"] == mac and "dst" in entry)
