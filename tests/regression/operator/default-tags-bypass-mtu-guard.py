#!/usr/bin/env python3
"""`network set --default-tags` lowers the usable MTU of a network's running VMs without
--accept-mtu-reduction and without a warning.

With --control, `vm set-tags` gives the same tags.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet

TAGS = ",".join(map(str, range(1, 16)))


def run_test(fleet, is_control):
    sender, receiver = map(LinuxGuest, fleet.create_hosts(2))
    fleet.join_hosts()
    fleet.adopt_in_one_wave()

    def send_full_packet():
        return sender.run_command("ping", "-c1", "-W1", "-Mdo", "-s1472", receiver.ipv4,
                                  check=False)

    sender.wait_for_ping(receiver.ipv4)
    assert send_full_packet().returncode == 0
    arguments = (["vm", "set-tags", fleet.find_vm(sender)["name"], TAGS] if is_control
                 else ["network", "set", "vni-100", f"--default-tags={TAGS}"])
    result = fleet.run_overlayctl(*arguments, "--wait", check=False)
    print(result.output)
    has_fallen = poll_until(lambda: "1486" in send_full_packet().output, 4)
    return has_fallen, (f"the edit exited {result.returncode}, and the usable MTU "
                        f"{'fell from 1500 to 1486' if has_fallen else 'stayed 1500'}")


run_scenario(run_test, JoinedFleet)
