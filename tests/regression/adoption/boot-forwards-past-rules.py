#!/usr/bin/env python3
"""No frame of a network that denies everything may arrive at any step of an adopted host's boot.

The guests start after `overlayd gate`, which has a configuration with a misspelled key. VNI 100 has
the rules, and VNI 300 is new to the host. The guests of the host's own bridge must reach each
other, and on Debian's kernel so must those of VNI 200, which has no rules. In the second boot,
overlayd waits for a controller and then crashes. In the third, the state directory is empty, and
the kernel must forward once the host is marked as unmanaged.
With --control, the host is handed back before each boot, and all frames must arrive.
"""

import itertools
import shutil

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import (BROADCAST_MAC, count_delivered, debian_kernel, poll_until, run_scenario,
                     wait_for_delivery, wait_until)


def create_guests(host, vni, indexes=(1, 2)):
    return [TapGuest(host, vni, f"52:54:00:00:0{vni // 100}:0{index}", f"vnet{vni}-{index}")
            for index in indexes]


def create_network(host, peer, vni, indexes=(1, 2)):
    host.run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    host.create_bridge(vni, bridge_options="mcast_snooping 0")
    host.run_shell(f"bridge fdb append 00:00:00:00:00:00 dev vxlan{vni} dst {peer.address}")
    return create_guests(host, vni, indexes)


def count_frames(guests):
    """Returns the delivered count of 2 broadcasts and 2 unicasts for each ordered pair."""
    return sum(count_delivered(sender, receiver, 2, destination_mac)
               for sender, receiver in itertools.permutations(guests, 2)
               for destination_mac in (BROADCAST_MAC, None))


def check_boots(fleet, is_control):
    def boot_host():
        host.reboot_kernel()
        config = host.config_path.read_text()
        host.config_path.write_text("coalesce_usec = 0\n" + config)
        host.run_overlayd("gate", "--runtime-directory", host.runtime_directory)
        host.config_path.write_text(config)

    def check_count(step, guests, is_open):
        expected_count = 4 * len(guests) * (len(guests) - 1) * (is_open or is_control)
        if (count := count_frames(guests)) != expected_count:
            failures.append(f"{step}: {count} frames arrived instead of {expected_count}")

    failures = []
    host, peer = fleet.create_hosts(2)
    remote_guests = {vni: create_network(peer, host, vni, [3]) for vni in (100, 200, 300)}
    guests = create_network(host, peer, 100) + create_network(host, peer, 200)
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), format_network(200), format_network(300),
        *(format_vm(guest.port, guest) for guest in sum(remote_guests.values(), guests)))
    fleet.adopt_hosts(host)
    if is_control:
        host.run_adopt("hand-back")
    boot_host()
    for vni in (100, 300):
        check_count(f"VNI {vni}", create_network(host, peer, vni) + remote_guests[vni], False)
    guests = create_network(host, peer, 200) + remote_guests[200]
    if debian_kernel.is_on_debian_kernel():
        check_count("VNI 200", guests, True)
    host.run_shell("ip link add br900 up type bridge")
    own_guests = create_guests(host, 900)
    count_delivered(*own_guests, 1, BROADCAST_MAC)
    check_count("the host's own bridge", own_guests, True)
    if is_control:
        return bool(failures), "; ".join(failures) or "all frames arrived"
    host.start_daemon()
    wait_for_delivery(guests[0], guests[2])

    host.reboot_kernel()
    fleet.stop_controller()
    host.start_daemon(waits=False)
    wait_until(lambda: "adopted_bridges" in host.run_shell("nft list ruleset"),
               "overlayd has written its table")
    host.run_shell("ip link add br100 up type bridge mcast_snooping 0")
    guests = create_guests(host, 100)
    poll_until(lambda: "br100" in host.run_shell("nft list set bridge overlayd adopted_bridges"), 5)
    check_count("VNI 100 without a controller and a VXLAN device", guests, False)
    host.kill_daemon()
    check_count("VNI 300 after a crash without a controller",
                create_network(host, peer, 300)[1:] + remote_guests[300], False)
    fleet.start_controller()

    shutil.rmtree(host.state_directory)
    boot_host()
    guests = create_network(host, peer, 100) + remote_guests[100]
    check_count("without state", guests[1:], False)
    fleet.run_overlayctl("host", "unmanage", host.name, "--force")
    host.run_adopt("sync")
    check_count("as an unmanaged host", guests[1:], True)
    return bool(failures), "; ".join(failures) or "only the networks without rules forwarded"


run_scenario(check_boots, AdoptionFleet)
