#!/usr/bin/env python3
"""Compaction, defragmentation and disarming the alarm must recover a full etcd (CT4, CT6).

etcd has a quota of 16 MiB, and repeated applies of 14,000 VMs, about 1 MB each, fill it. With
--control, the history of one unrelated key fills it.
"""
import json

from control_setup import ControlFleet, format_host, format_network
from harness import format_mac, run_scenario

QUOTA_BYTES = 16 << 20
VM_COUNT = 14_000
MAX_APPLY_COUNT = 40


def format_inventory(tag):
    return format_host("h1", 1) + format_host("h2", 2, "managed = false") + "".join(
        format_network(f"network-{vni}", vni) for vni in range(1, 101)) + "".join(
        f'[[vm]]\nname = "vm-{number:036}"\nnetwork = "network-{number % 100 + 1}"\nhost = "h2"\n'
        f'mac = "{format_mac(number + 1)}"\ntags = [{tag}]\n' for number in range(VM_COUNT))


def get_etcd_status(fleet):
    return json.loads(fleet.run_etcdctl("endpoint", "status", "-w", "json").stdout)[0]["Status"]


def test_recovery(fleet, is_control):
    def is_accepted(tag):
        return fleet.apply_text(format_inventory(tag), check=False, timeout=6).returncode == 0

    fleet.etcd_arguments = ["--quota-backend-bytes", str(QUOTA_BYTES)]
    fleet.start_control_plane()
    fleet.apply_text(format_inventory(0))
    fleet.start_host("h1", 1)
    while is_control and not fleet.run_etcdctl("put", "key", "x" * 100_000, check=False).returncode:
        pass
    if all(is_accepted(tag + 1) for tag in range(MAX_APPLY_COUNT)):
        return False, f"{MAX_APPLY_COUNT} applies did not fill etcd"

    for _ in range(3):
        fleet.run_etcdctl("compact", "--physical", get_etcd_status(fleet)["header"]["revision"],
                          check=False)
        fleet.run_etcdctl("defrag")
        fleet.run_etcdctl("alarm", "disarm")
        used_bytes = get_etcd_status(fleet)["dbSize"]
        if all(is_accepted(tag) for tag in (100, 101, 102)):
            return False, f"etcd recovered, with {used_bytes} of {QUOTA_BYTES} bytes in use"
    fleet.run_overlayctl("status", check=False)
    return True, (f"after three rounds of compact, defrag and disarm, etcd uses {used_bytes} of "
                  f"{QUOTA_BYTES} bytes, and apply still fails")


run_scenario(test_recovery, ControlFleet)
