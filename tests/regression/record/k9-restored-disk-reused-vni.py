#!/usr/bin/env -S python3 -B
"""K9: a host that reboots on a restored disk must not send one tenant's frames to another tenant.

Network red is removed and blue reuses its VNI and addresses. While the controller is down, h0 and
h1 reboot on disks from before that, and h0 starts red's VM again. They reach only each other for
2 s, and then also h2, which is current. With --control, they reach h2 from the start.
"""

import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import BROADCAST, Guest


def main():
    old_guest = Guest("red0", "red", 1, "h0")
    cluster = Cluster(
        3, {"red": "vni = 100"}, [old_guest, Guest("red2", "red", 2, "h2")], replica_count=1
    ).start()
    backups = {host: cluster.get_state_path(host).read_bytes() for host in ("h0", "h1")}
    for guest in cluster.guests.values():
        guest.stop()
    cluster.check_ctl("network", "remove", "red", "--with-vms", "--wait")
    cluster.networks = {"blue": "vni = 100"}
    cluster.guests.clear()
    cluster.guests.update(
        blue0=Guest("blue0", "blue", 1, "h0"), blue2=Guest("blue2", "blue", 2, "h2")
    )
    cluster.apply_inventory("--wait")
    cluster.guests["blue2"].start()
    cluster.guests["blue2"].wait_until_running(10)
    time.sleep(1)

    cluster.kill_node("c0")
    for host, state in backups.items():
        cluster.power_off(host)
        cluster.get_state_path(host).write_bytes(state)
    time.sleep(2.2)
    rule = None if "--control" in sys.argv else cluster.add_partition(list(backups))
    for host in backups:
        cluster.start_node(host, timeout_s=0.1)
    cluster.guests["red0"] = old_guest
    old_guest.start()
    cluster.traffic.add_flow("red0", BROADCAST)
    cluster.traffic.add_flow("blue2", "blue0")
    time.sleep(2)
    if rule:
        cluster.remove_rule(rule)
    time.sleep(10)
    outbound_count = cluster.traffic.count_frames("red0", BROADCAST, receiver="blue2")[1]
    inbound_count = cluster.traffic.count_frames("blue2", "blue0", receiver="red0")[1]
    is_broken = bool(outbound_count or inbound_count)
    print(
        f"{'FAILED' if is_broken else 'PASSED'}: in 10 s with a current witness in reach, blue got "
        f"{outbound_count} frames of red, and red got {inbound_count} frames of blue"
    )
    return int(is_broken)


run_isolated(main)
