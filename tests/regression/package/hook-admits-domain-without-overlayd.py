#!/usr/bin/env python3
"""overlayd fails at the boot of a joined and adopted host, here for a misspelled key. The libvirt
hook admits the domains, which then receive the frames that the rules deny, through kernel VXLAN.

With --control, the key is spelled correctly.
"""

from harness import poll_until
from package_setup import run_package_scenario


def run_test(fleet, is_control):
    machine = fleet.create_machine()
    machine.start_domain()
    fleet.join_machine()
    fleet.adopt_machine()
    fleet.deny_all_frames()
    key = "coalesce_us" if is_control else "coalesce_usec"
    machine.run_shell(f"sed -i '1i {key} = 0' /etc/overlay/overlayd.toml")

    machine.reboot_machine()
    poll_until(lambda: machine.get_unit_state("overlayd") in ("active", "failed"), 120)
    if not machine.has_running_domain(60):
        return is_control, "the domain has not started"
    fleet.peer_guest.start_process("ping", "ping", "-bqi0.2", "-w60", "10.100.0.255")
    capture = machine.run_script("timeout 15 tcpdump -nc 3 -i vnet0 icmp")[1]
    frame_count = capture.count("echo request")
    return frame_count > 0, (f"the owner is {machine.get_owner()}, and the domain received "
                             f"{frame_count} of 3 echo requests under `default deny`")


run_package_scenario(run_test)
