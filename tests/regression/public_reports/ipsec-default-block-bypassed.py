#!/usr/bin/env python3
"""A host fails closed with `ip xfrm policy setdefault in block out block`: a packet that no IPsec
policy selects is dropped. Policies allow TCP, and UDP with one kernel VXLAN peer. Those for the
peer are then deleted, as an IKE daemon does when it stops. No tenant frame may then pass in clear
text.

A refusal of the take-over counts as a fix.
--control blocks with a policy of the lowest precedence instead of the default.
"""

import time

from harness import Fleet, LinuxGuest, run_scenario
from report_setup import count_datagrams, open_udp_socket, require_condition


def block_by_default(host, is_control):
    for direction in ("in", "out"):
        host.run_shell(f"ip xfrm policy add src 0.0.0.0/0 dst 0.0.0.0/0 proto tcp dir {direction}")
        host.run_shell(
            f"ip xfrm policy add src 0.0.0.0/0 dst 0.0.0.0/0 dir {direction} priority 100 "
            "action block" if is_control else f"ip xfrm policy setdefault {direction} block")


def change_peer_policies(host, peer, command):
    for direction, source, destination in (("out", host, peer), ("in", peer, host)):
        host.run_shell(f"ip xfrm policy {command} src {source.address} dst {destination.address} "
                       f"proto udp dir {direction}")
    time.sleep(1)


def count_both_directions(local_socket, remote_socket):
    """Returns how many of 100 datagrams leave the host, and how many of 100 enter it."""
    return (count_datagrams(local_socket, remote_socket),
            count_datagrams(remote_socket, local_socket))


def run_trial(fleet, is_control):
    host, peer = fleet.create_hosts(2)
    local_guest, remote_guest = LinuxGuest(host), LinuxGuest(peer)
    local_guest.wait_for_ping(remote_guest.ipv4)
    sockets = [open_udp_socket(guest, guest.ipv4) for guest in (local_guest, remote_guest)]
    for guest, other in ((local_guest, remote_guest), (remote_guest, local_guest)):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    block_by_default(host, is_control)
    require_condition(count_both_directions(*sockets) == (0, 0),
                      "the block does not apply under kernel VXLAN")
    change_peer_policies(host, peer, "add")
    fleet.apply_inventory()
    take_over = host.take_over(check=False)
    if take_over.returncode == 3:
        return False, f"the take-over is refused: {take_over.output}"
    require_condition(take_over.returncode == 0, take_over.output)
    time.sleep(1)
    allowed_counts = count_both_directions(*sockets)
    require_condition(min(allowed_counts) > 90, f"only {allowed_counts} allowed datagrams arrived")
    change_peer_policies(host, peer, "delete")
    sent_count, received_count = count_both_directions(*sockets)
    return sent_count + received_count > 0, (
        f"without a policy for the peer, {sent_count} of 100 datagrams left the adopted host in "
        f"clear text and {received_count} of 100 entered it; under kernel VXLAN none did")


run_scenario(run_trial, Fleet, timeout_s=110)
