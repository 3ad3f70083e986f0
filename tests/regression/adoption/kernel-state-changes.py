#!/usr/bin/env python3
"""Other programs change the devices, entries and files of an adopted host while its guests run.

After each change, the rules must hold and the traffic must resume. With --control, nothing changes.
"""

import shutil

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario

REPAIR_TIMEOUT_S = 20


def check_changes(fleet, is_control):
    host, peer = fleet.create_hosts(2)
    for each in fleet.hosts:
        each.create_bridge(100)
    local, denied, remote = (
        TapGuest(each, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
        for index, each in enumerate((host, host, peer), 1)
    )
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 9, action = "deny" }]'),
        format_vm("local", local),
        format_vm("denied", denied, "tags = [9]"),
        format_vm("remote", remote),
    )
    host.start_daemon()
    host.run_adopt("take-over", "--clsact")
    record_path = host.state_directory / "adoption.json"

    def is_served(has_tunnel=True, error_text=None):
        error = host.get_status()["error"]
        remote_count = 3 if has_tunnel else 0
        return (
            (error_text in error if error_text else error == "")
            and count_delivered(denied, local, 3) == 0
            and count_delivered(local, denied, 3) == 3
            and count_delivered(remote, local, 3) == remote_count
            and count_delivered(local, remote, 3) == remote_count
        )

    def has_static_entry():
        return f"{local.mac} dev {local.port} sticky" in host.run_shell("bridge fdb show")

    def has_port_filter():
        return "oif ^ 1073741824 != @ports iif ^ 1073741824 == @ports drop" in host.run_shell(
            "nft list table bridge overlayd", check=False)

    def restart_after(change):
        host.stop_daemon()
        change()
        host.start_daemon()

    def has_mtus(*expected):
        output = host.run_shell("cat /sys/class/net/br100/mtu /sys/class/net/vxlan100/mtu")
        return tuple(map(int, output.split())) == expected

    def count_relays():
        return host.run_shell("ip -oneline link").count(": ovr")

    def remove_vm_and_state():
        fleet.run_overlayctl("vm", "remove", "denied")
        shutil.rmtree(host.state_directory)

    def is_blocked():
        return (
            f"port {denied.port} of bridge br100 is blocked" in host.get_status()["error"]
            and count_delivered(denied, local, 3) == 0
        )

    enslave_guests = "ip link set vnet1 master br100; ip link set vnet2 master br100"
    steps = [
        ("a deleted qdisc", f"tc qdisc del dev {local.port} clsact", is_served),
        ("an uplink's deleted qdisc", "tc qdisc del dev eth0 clsact", is_served),
        ("a deleted entry", f"bridge fdb del {local.mac} dev vnet1 master", has_static_entry),
        ("a flushed ruleset", "nft flush ruleset", has_port_filter),
        ("a deleted segmenter", "ip link delete ovsegment0", is_served),
        (
            "a segmenter deleted while overlayd is down",
            lambda: restart_after(lambda: host.run_shell("ip link delete ovsegment0")),
            is_served,
        ),
        (
            "a VXLAN device outside its bridge",
            "ip link set vxlan100 nomaster",
            lambda: is_served(False, "br100 has no VXLAN device") and has_mtus(1500, 1500),
        ),
        (
            "a restart in that state",
            lambda: restart_after(lambda: None),
            lambda: is_served(False, "br100 has no VXLAN device"),
        ),
        ("the VXLAN device's return", "ip link set vxlan100 master br100", is_served),
        (
            "guests on a new bridge without a VXLAN device",
            f"ip link delete br100; ip link add br100 up type bridge; {enslave_guests}",
            is_blocked,
        ),
        ("that bridge's VXLAN device", "ip link set vxlan100 master br100", is_served),
        (
            "a bridge replaced while overlayd is down",
            lambda: restart_after(
                lambda: host.run_shell(
                    "ip link delete br100; ip link add br100 up type bridge; "
                    "ip link set vxlan100 master br100"
                )
            ),
            lambda: has_mtus(1500, 65535),
        ),
        ("the guests' return", enslave_guests, is_served),
        ("a deleted record", record_path.unlink, record_path.exists),
        (
            "a damaged record",
            lambda: restart_after(lambda: record_path.write_text("{")),
            lambda: is_served() and '"uses_clsact":true' in record_path.read_text(),
        ),
        (
            "an empty state directory",
            lambda: restart_after(lambda: shutil.rmtree(host.state_directory)),
            lambda: is_served() and record_path.exists(),
        ),
        (
            "the address on another device",
            "ip link add external up type bridge; ip address flush dev eth0; "
            f"ip link set eth0 master external; ip address add {host.address}/24 dev external",
            is_served,
        ),
        (
            "a VM removed while overlayd is down",
            lambda: restart_after(remove_vm_and_state),
            lambda: count_relays() == 1,
        ),
        (
            "a hand-back",
            lambda: host.run_adopt("hand-back", "--force"),
            lambda: not has_port_filter(),
        ),
    ]
    for name, change, is_repaired in [("nothing", "", is_served)] + ([] if is_control else steps):
        host.run_shell(change) if isinstance(change, str) else change()
        if not poll_until(is_repaired, REPAIR_TIMEOUT_S):
            return True, f"not repaired after {name}; the error is {host.get_status()['error']!r}"
    return False, "every change was repaired"


run_scenario(check_changes, AdoptionFleet)
