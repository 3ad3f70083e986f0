#!/usr/bin/env -S python3 -B
"""A host on a restored disk must send nothing to an unmanaged peer, whatever witnesses say.

Network red is removed and blue reuses its VNI. While the controller is down, h0 and h1 reboot on
disks from before that. For 2 s they reach the unmanaged h3 but not h2, which is current. Every
frame of red counts. --control has no partition.

The state files get their earlier inodes back, as in a disk image, or with --files only their
earlier content.
"""

import os
import socket
import sys
import time

from harness import enter_namespace, run_isolated
from record_setup import Cluster
from recorded_traffic import BROADCAST, MAGIC, Guest, get_time, start_thread


class MixedCluster(Cluster):
    def format_inventory(self):
        network = next(iter(self.networks))
        return super().format_inventory() + (
            f'[[host]]\nname = "h3"\naddress = "{self.addresses["h3"]}"\nmanaged = false\n'
            f'[[vm]]\nname = "{network}3"\nnetwork = "{network}"\nhost = "h3"\n'
            'mac = "02:00:00:00:00:03"\n')


def record_arrivals(arrival_times):
    with enter_namespace("h3"), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("", 4789))
        while True:
            if MAGIC in receiver.recv(2048):
                arrival_times.append(get_time())


def main():
    is_control = "--control" in sys.argv
    old_guest = Guest("red0", "red", 1, "h0")
    cluster = MixedCluster(3, {"red": "vni = 100"}, [old_guest], replica_count=1)
    cluster.addresses["h3"] = "10.64.0.4"
    cluster.start()
    backups = {host: cluster.get_state_path(host).with_name("backup") for host in ("h0", "h1")}
    for host, backup_path in backups.items():
        os.link(cluster.get_state_path(host), backup_path)
    old_guest.stop()
    cluster.check_ctl("network", "remove", "red", "--with-vms", "--wait")
    cluster.networks = {"blue": "vni = 100"}
    cluster.guests.clear()
    cluster.guests["blue0"] = Guest("blue0", "blue", 1, "h0")
    cluster.apply_inventory("--wait")
    time.sleep(1)

    cluster.kill_node("c0")
    for host, backup_path in backups.items():
        cluster.power_off(host)
        if "--files" in sys.argv:
            cluster.get_state_path(host).write_bytes(backup_path.read_bytes())
        else:
            backup_path.replace(cluster.get_state_path(host))
    time.sleep(2.2)
    arrival_times = []
    start_thread(record_arrivals, arrival_times)
    rule = None if is_control else cluster.add_partition(list(backups), ["h2"])
    for host in backups:
        cluster.start_node(host, timeout_s=0.1)
    cluster.guests["red0"] = old_guest
    old_guest.start()
    cluster.traffic.add_flow("red0", BROADCAST, frames_per_s=500)
    time.sleep(2)
    if rule:
        cluster.remove_rule(rule)
    reach_time = get_time()
    time.sleep(2)
    leak_count = len(arrival_times)
    print(f"{'FAILED' if leak_count else 'PASSED'}: blue's host got {leak_count} frames of red, "
          f"the last {(max(arrival_times, default=reach_time) - reach_time) * 1000:.0f} ms after "
          "a current witness was in reach")
    return int(leak_count != 0)


run_isolated(main)
