#!/usr/bin/env python3
"""`rollback --hand-back` fails on a host and asks to be repeated. The repeat skips that host
and exits 0, although overlayd still has its traffic.

The trigger is a pause of one peer's overlayd while the first host is handed back. --control leaves
it out.
"""

import signal

from harness import DatagramStream, LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    guests = [LinuxGuest(host) for host in fleet.hosts]
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    stream = DatagramStream(guests[0], guests[2], frames_per_second=200)
    stream.wait_for_progress()
    fleet.run_overlayctl("rollback", "legacy", "--wait")

    if not is_control:
        third.daemon.send_signal(signal.SIGSTOP)
    command = fleet.start_process("hand-back", fleet.bin_directory / "overlayctl", "rollback",
                                  "--hand-back", "--skip-absent", env=fleet.environment)
    wait_until(lambda: command.poll() is not None or "has reached" in fleet.read_log("hand-back"),
               "the first wave of the hand-back ends", 80)
    third.daemon.send_signal(signal.SIGCONT)
    print(f"first command: exit status {command.wait(60)}\n{fleet.read_log('hand-back')}")

    wait_until(lambda: fleet.get_host_state(third)["is_connected"], "h3 is connected")
    repeat = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(f"repeat: exit status {repeat.returncode}\n{repeat.output}")
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    adopted = [name for name, owner in fleet.list_owners().items() if owner == "overlayd"]
    if repeat.returncode != 0 or not adopted:
        return False, f"the repeat exited {repeat.returncode}, and the adopted hosts are {adopted}"

    # docs/adoption.md lets the operator stop overlayd once every host is connected.
    for host in fleet.hosts:
        host.stop_daemon()
    is_cut_off = poll_until(lambda: not guests[0].can_ping(guests[1].ipv4), 10) and not poll_until(
        lambda: guests[0].can_ping(guests[1].ipv4), 10)
    return True, (f"the repeat exited 0, but overlayd still had the traffic of {adopted}; after "
                  f"overlayd was stopped, h1's guest is {'cut off' if is_cut_off else 'reachable'}")


run_scenario(run_test, JoinedFleet)
