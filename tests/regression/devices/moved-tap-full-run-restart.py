#!/usr/bin/env python3
"""A TAP device in its guest's namespace must survive a restart with a full runtime directory.

An error in `status` counts as correct. With --control, the directory is not filled.
"""

import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell, wait_until


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    runtime_directory = fleet.directory / "h1" / "run"
    run_shell(f"mount -t tmpfs -o size=1m tmpfs {runtime_directory}")
    fleet.start_hosts()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1 before the restart")
    if not is_control:
        # The temporary VMs use up the record's last page, as traffic would in a minute or two.
        path = fleet.directory / "larger.toml"
        path.write_text(fleet.inventory_path.read_text() + "".join(
            format_vm(number, 1, port="vhost-user") for number in range(3, 255)))
        for inventory_path in (path, fleet.inventory_path) * 2:
            run_shell(f"cat /dev/zero >> {runtime_directory}/filler", check=False)
            fleet.run_overlayctl_line(f"apply {inventory_path} --wait")
        run_shell(f"cat /dev/zero >> {runtime_directory}/filler", check=False)
        wait_until(
            lambda: "cannot write" in fleet.get_host(1).get_status()["error"], "the record is lost"
        )
    fleet.get_host(1).stop_daemon(signal.SIGKILL)
    (runtime_directory / "filler").unlink(missing_ok=True)
    fleet.get_host(1).start_daemon()
    time.sleep(3)
    reply_count = count_ping_replies(2, 1, 10)
    error = fleet.get_host(1).get_status()["error"]
    is_bug = reply_count == 0 and not error
    print(f"{'BUG' if is_bug else 'OK'}: {reply_count} of 10 pings were answered, with error "
          f"{error!r}; h1's namespace has {run_shell('ip -brief link show type tun', 'h1')!r}")
    return int(is_bug)


run_isolated(run_test)
