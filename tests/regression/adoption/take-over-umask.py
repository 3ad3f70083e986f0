#!/usr/bin/env python3
"""Root runs `take-over` with umask 027, while overlayd runs as its own user, as under systemd.

With --control, root's umask is 022.
"""

import os

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_command, run_scenario, wait_for_delivery

DAEMON_USER_ID = 64123
# Those of overlayd.service and adoption.conf.
CAPABILITIES = "+net_admin,+net_raw,+bpf,+sys_admin,+sys_ptrace"


def check_take_over(fleet, is_control):
    os.umask(0o022)
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100)
    local = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    neighbor = TapGuest(first, 100, "52:54:00:00:00:03", "vnet1")
    remote = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 9, action = "deny" }]'),
        format_vm("local", local), format_vm("neighbor", neighbor), format_vm("remote", remote),
    )
    run_command("chown", "-R", DAEMON_USER_ID, first.directory, fleet.directory / "credentials")
    first.start_daemon(
        wrapper=(
            "setpriv", f"--reuid={DAEMON_USER_ID}", f"--regid={DAEMON_USER_ID}", "--clear-groups",
            f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}",
        )
    )
    os.umask(0o022 if is_control else 0o027)
    for _ in range(2):
        result = first.run_adopt("take-over", check=False)
        print(f"take-over exited {result.returncode}: {(result.stdout + result.stderr).strip()}")
    owner = first.get_owner()
    if owner == "kernel" and result.returncode != 0:
        return False, "take-over failed, and the kernel has kept the traffic"
    wait_for_delivery(remote, local)

    fleet.run_overlayctl("--timeout", 10, "vm", "set-tags", "neighbor", "9", "--wait", check=False)
    denied_count = count_delivered(neighbor, local)
    local.stop_guest()
    local = TapGuest(first, 100, local.mac, "vnet2")
    poll_until(lambda: count_delivered(local, remote, 1) == 1, 5)
    restarted_count = count_delivered(local, remote)
    return (result.returncode, denied_count, restarted_count) != (0, 0, 20), (
        f"the repeated take-over exited {result.returncode} and the owner is {owner}; "
        f"{denied_count} of 20 denied frames and {restarted_count} of 20 frames of a restarted "
        f"guest were delivered")


run_scenario(check_take_over, AdoptionFleet)
