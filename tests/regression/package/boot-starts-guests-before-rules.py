#!/usr/bin/env python3
"""After a reboot of an adopted host, a hypervisor other than libvirt starts its guests before
overlayd has adopted the host again, and kernel VXLAN delivers the frames that the rules deny.

The hypervisor's unit has the ordering of Debian's lxd.service and
neutron-linuxbridge-agent.service. With --control, it is also ordered after overlayd.service.
"""

import re
import signal

from package_setup import GUEST_ADDRESS, run_package_scenario

HYPERVISOR_UNIT = """[Unit]
Wants=network-online.target
After=network-online.target {further_unit}
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=/start-guest
[Install]
WantedBy=multi-user.target"""


def run_test(fleet, is_control):
    machine = fleet.create_machine()
    machine.start_namespace_guest()
    machine.write_file("/etc/systemd/system/hypervisor.service",
                       HYPERVISOR_UNIT.format(further_unit="overlayd.service" * is_control))
    machine.run_shell("systemctl enable hypervisor")
    fleet.join_machine()
    fleet.adopt_machine()
    fleet.peer_guest.wait_for_ping(GUEST_ADDRESS)
    fleet.deny_all_frames()

    ping = fleet.peer_guest.start_process("ping", "ping", "-qi0.05", GUEST_ADDRESS)
    machine.reboot_machine()
    machine.wait_for_unit("overlayd")
    machine.wait_for_unit("hypervisor")
    fleet.can_reach_guest(3)
    ping.send_signal(signal.SIGINT)
    ping.wait()
    summary = fleet.peer_guest.get_log_path("ping").read_text()
    reply_count = int(re.search(r"(\d+) received", summary)[1])
    return reply_count > 0, f"the guest answered {reply_count} echo requests under `default deny`"


run_package_scenario(run_test)
