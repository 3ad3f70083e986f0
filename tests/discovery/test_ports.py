"""The inventory follows the VMs that a cloud creates and deletes."""

import os
import select
import struct

from harness import Layout, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.guest import parse_mac
from scripted_cloud import (create_reporting_hosts, find_vm, get_error, read_inventory,
                            wait_for_vm, write_domain)


def start_dhcp_server(guest):
    guest.start_process(
        "dnsmasq", "dnsmasq", "--no-daemon", "--port=0", "--no-ping", "--leasefile-ro",
        "--conf-file=/dev/null", "--dhcp-range=10.100.0.200,10.100.0.250")
    wait_until(lambda: ":67 " in guest.run_shell("ss -lun"), "dnsmasq listens")


def gets_dhcp_offer(guest):
    """Sends one DHCPDISCOVER, and does not repeat it."""
    mac = parse_mac(guest.mac)
    request = struct.pack("!BBBxI2xH16x16s192xI", 1, 1, 6, guest.index, 0x8000, mac, 0x63825363)
    request += bytes([53, 1, 1, 255])
    udp = struct.pack("!HHHH", 68, 67, 8 + len(request), 0) + request
    words = [0x4500, 20 + len(udp), 0, 0, 0x4011, 0, 0, 0, 0xFFFF, 0xFFFF]
    words[5] = 0xFFFF - sum(words) % 0xFFFF
    os.write(guest.descriptor, b"\xff" * 6 + mac + b"\x08\x00" + struct.pack("!10H", *words) + udp)
    while select.select([guest.descriptor], [], [], 10)[0]:
        frame = os.read(guest.descriptor, 2048)
        if frame[34:38] == struct.pack("!HH", 67, 68) and frame[70:76] == mac:
            return True
    return False


def test_inventory_follows_new_and_deleted_vms(fleet):
    hosts = create_reporting_hosts(fleet, 3, adopted_count=2)
    guests = [LinuxGuest(host) for host in hosts]
    for guest in guests:
        wait_for_vm(fleet, guest.mac, host=guest.host.name, network="vni-100", reported=True)
        guest.wait_for_ping(guests[0].ipv4)
        guest.wait_for_ping(guests[2].ipv4)

    # Nothing but its first frame shows the address of such a guest.
    start_dhcp_server(guests[0])
    newcomers = [TapGuest(host) for host in hosts[:2]]
    assert all(map(gets_dhcp_offer, newcomers))
    # libvirt knows the address before the guest runs.
    newcomers.append(TapGuest(hosts[2]))
    write_domain(hosts[2], newcomers[2])
    wait_for_vm(fleet, newcomers[2].mac)
    assert gets_dhcp_offer(newcomers[2])

    for guest in guests + newcomers:
        guest.delete_guest()
    wait_until(lambda: not {"vm", "network"} & read_inventory(fleet).keys(),
               "the inventory has neither VMs nor networks")
    assert not fleet.get_status()["quarantined_vnis"]
    assert not any(map(get_error, hosts))


def test_new_vm_joins_once_a_controller_answers(fleet):
    hosts = create_reporting_hosts(fleet, 2, adopted_count=1,
                                   layout=Layout(has_libvirt_addresses=False))
    first, second = map(LinuxGuest, hosts)
    first.wait_for_ping(second.ipv4)
    stream = TcpStream(first, second)
    fleet.controller.kill()
    fleet.controller.wait()
    newcomer = LinuxGuest(hosts[0])
    stream.wait_for_progress()
    fleet.start_controller()
    newcomer.wait_for_ping(second.ipv4)
    assert stream.finish_stream().is_clean


def test_declared_and_reported_entries_share_an_inventory(fleet):
    hosts = create_reporting_hosts(fleet, 2, adopted_count=1)
    empty_export = fleet.run_overlayctl("export").stdout
    first, second = map(LinuxGuest, hosts)
    first.wait_for_ping(second.ipv4)
    full_export = fleet.run_overlayctl("export").stdout
    third = LinuxGuest(hosts[1])
    third.wait_for_ping(first.ipv4)
    for text in (empty_export, full_export):
        assert "no change" in fleet.run_overlayctl("apply", "/dev/stdin", input_text=text).stdout

    # The cloud's calls may follow the report, and may be repeated.
    refusal = fleet.run_overlayctl("network", "add", "shop", "--vni=100", check=False)
    assert refusal.returncode == 3 and "use that name" in refusal.stderr
    stream = TcpStream(first, second)
    for command in (["network", "add", "vni-100", "--vni=100"],
                    ["vm", "add", "web", "--network=vni-100", "--host=h2", f"--mac={first.mac}",
                     "--port=adopted", "--tags=5"]):
        assert "no change" not in fleet.run_overlayctl(*command, "--wait").stdout
        assert "no change" in fleet.run_overlayctl(*command, "--wait").stdout
    stream.wait_for_progress()
    assert stream.finish_stream().is_clean
    wait_for_vm(fleet, first.mac, name="web", host="h1", reported=None)

    # A declared VM keeps its tags while it is stopped, and starts on any host.
    first.delete_guest()
    restarted = LinuxGuest(hosts[1], mac=first.mac)
    wait_for_vm(fleet, first.mac, name="web", host="h2", tags=[5])

    fleet.run_overlayctl("host", "set", "h2", "--reports-ports=false", "--wait")
    unlisted, listed = LinuxGuest(hosts[1]), LinuxGuest(hosts[0])
    listed.wait_for_ping(restarted.ipv4)
    assert not find_vm(fleet, unlisted.mac)
