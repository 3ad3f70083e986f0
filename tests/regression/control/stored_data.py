#!/usr/bin/env python3
"""The data that a release stored: etcd's directory, the hosts' state files and an export.

To record a release, run this file with its programs in OVERLAY_BIN_DIRECTORY. It writes
stored_data/RELEASE.tar.xz. check_release() opens such an archive with the current programs.
"""
import json
import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import BIN_DIRECTORY, run_scenario, wait_until

ARCHIVE_DIRECTORY = Path(__file__).resolve().with_name("stored_data")
STAGE_BY_HOST = {"h1": "switched", "h2": "expanded"}
RULES = 'rules = [{ source_tag = 30, destination_tag = 20, action = "deny" }]'
FRAME_COUNT = 20


def format_inventory(release):
    later_settings = "" if release == "0.2.0" else (
        'extra_macs = ["02:aa:00:00:00:01"]\nrate_limit_mbit = 500\nbroadcast_limit_fps = 900')
    return "".join([
        format_host("h1", 1, 'rack = "r1"'),
        format_host("h2", 2, 'rack = "r2"'),
        format_host("kernel", 3, "managed = false\nunderlay_mtu = 1550"),
        format_network("shop", 100, RULES),
        format_network("closed", 200, 'default = "deny"\nomit_tags_to_fit = true'),
        format_vm("web", "shop", "h1", 1, f'tags = [10, 11]\nip = "10.0.0.1"\n{later_settings}'),
        format_vm("database", "shop", "h2", 2, "tags = [20]\nmtu = 1400"),
        format_vm("denied", "shop", "h1", 3, "tags = [30]"),
        format_vm("alone", "closed", "h2", 4),
    ])


def start_hosts(fleet):
    for number, name in enumerate(STAGE_BY_HOST, 1):
        fleet.start_host(name, number)
    wait_until(
        lambda: all(
            Path("/sys/class/net", name).exists() for name in ("web", "database", "denied")
        ),
        "the hosts have opened their ports",
    )


def count_frames():
    """Returns how many frames reach `database` from the allowed VM and from the denied one."""
    database = Guest("database", 2)
    return [count_delivered_frames(source, database, FRAME_COUNT, timeout, frame_size=1400)
            for source, timeout in [(Guest("web", 1), 10), (Guest("denied", 3), 1)]]


def read_audit_log(fleet):
    return json.loads(fleet.run_overlayctl("--json", "audit", is_quiet=True).stdout)["events"]


def parse_entries(text):
    inventory = tomllib.loads(text)
    return [inventory[kind] for kind in ("host", "network", "vm")]


def record_release(fleet, _):
    release = subprocess.check_output([BIN_DIRECTORY / "overlayd", "--version"],
                                      text=True).split()[-1]
    fleet.start_control_plane()
    fleet.apply_text(format_inventory(release))
    start_hosts(fleet)
    for name, stage in STAGE_BY_HOST.items():
        fleet.run_overlayctl("stage", stage, "--hosts", name, "--wait", "--accept-mtu-reduction")
    assert count_frames() == [FRAME_COUNT, 0]
    (fleet.directory / "export.toml").write_text(fleet.export_inventory())
    (fleet.directory / "audit.json").write_text(json.dumps(read_audit_log(fleet)))
    fleet.kill_controllers()
    for name in STAGE_BY_HOST:
        fleet.get_host(name).kill_daemon()
    fleet.etcd.terminate()
    fleet.etcd.wait()
    ARCHIVE_DIRECTORY.mkdir(exist_ok=True)
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz", "w:xz") as archive:
        for name in ["etcd", "h1/state", "h2/state", "export.toml", "audit.json"]:
            archive.add(fleet.directory / name, name)
    return False, f"recorded release {release}"


def check_release(fleet, release):
    """Returns the result for run_scenario()."""
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(fleet.directory)
    stored_export = (fleet.directory / "export.toml").read_text()
    stored_events = json.loads((fleet.directory / "audit.json").read_text())
    checks = {}

    # No controller runs yet, so the hosts have only their state files.
    start_hosts(fleet)
    checks["the hosts' tables"] = count_frames() == [FRAME_COUNT, 0]
    checks["the hosts' stages"] = all(fleet.get_host_stage(name) == stage
                                      for name, stage in STAGE_BY_HOST.items())

    fleet.start_control_plane()
    fleet.run_overlayctl("wait", "--connected")
    checks["etcd's inventory"] = (
        parse_entries(fleet.export_inventory()) == parse_entries(stored_export))
    checks["etcd's targets"] = all(fleet.get_host_states()[name]["target"] == stage
                                   for name, stage in STAGE_BY_HOST.items())
    checks["etcd's audit log"] = read_audit_log(fleet)[:len(stored_events)] == stored_events
    checks["the rejoined hosts' tables"] = count_frames() == [FRAME_COUNT, 0]

    fleet.kill_controllers()
    for name in STAGE_BY_HOST:
        fleet.get_host(name).kill_daemon()
        shutil.rmtree(fleet.directory / name)
    fleet.destroy_etcd()
    fleet.start_control_plane()
    fleet.apply_text(stored_export)
    start_hosts(fleet)
    checks["the inventory file"] = (
        parse_entries(fleet.export_inventory()) == parse_entries(stored_export))

    changed = [name for name, is_intact in checks.items() if not is_intact]
    return bool(changed), f"of the data of release {release}, these changed: {changed}"


if __name__ == "__main__":
    run_scenario(record_release, ControlFleet)
