"""A VM's host and tags follow from what the hosts report now, whatever has happened before."""

import signal

import pytest

from harness import (BROADCAST_MAC, Layout, LinuxGuest, TapGuest, count_delivered, poll_until,
                     wait_for_delivery, wait_until)
from scripted_cloud import (create_reporting_hosts, find_vm, get_error, read_inventory,
                            remove_domain, run_hook, wait_for_refusal, wait_for_vm, write_domain)

UNNAMED_PORTS = Layout(has_libvirt_addresses=False)
ROUTER_MAC, ROUTER_IP = "fa:16:3e:00:00:01", "10.100.0.254"


def add_network_with_rules(fleet, *options):
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1", *options)


def test_idle_router_answers_on_whichever_host_is_active(fleet):
    """No router announces a failover, so each must get the ARP request."""
    compute, *network_hosts = create_reporting_hosts(fleet, 4, adopted_count=3,
                                                     layout=UNNAMED_PORTS)
    add_network_with_rules(fleet)
    client = LinuxGuest(compute)
    routers = [LinuxGuest(host, has_addresses=False, mac=ROUTER_MAC) for host in network_hosts]
    for router in routers:
        router.run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1")
    for router in (*routers, routers[0]):
        router.run_shell(f"ip address add {ROUTER_IP}/24 dev eth0")
        client.run_shell("ip neighbor flush dev eth0")
        client.wait_for_ping(ROUTER_IP)
        wait_for_vm(fleet, ROUTER_MAC, host=router.host.name)
        router.run_shell("ip address flush dev eth0")
    wait_until(lambda: not any(map(get_error, fleet.hosts)), "no standby port is an error")


def test_sender_takes_only_an_address_that_nobody_has_assigned(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2, layout=UNNAMED_PORTS)
    add_network_with_rules(fleet)
    squatter = TapGuest(h2)
    squatter.announce_address()
    wait_for_vm(fleet, squatter.mac, host="h2")
    owner, peer = TapGuest(h1, mac=squatter.mac), TapGuest(h1)
    for guest in (owner, peer):
        write_domain(h1, guest)
    wait_for_vm(fleet, owner.mac, host="h1")
    squatter.announce_address()
    wait_for_refusal(h2, "only its guest's source address says")
    wait_for_delivery(peer, owner)
    assert count_delivered(squatter, peer) == count_delivered(peer, squatter) == 0


def test_migration_of_a_paused_guest_ends_at_its_destination(fleet):
    h1, h2, h3 = create_reporting_hosts(fleet, 3, adopted_count=3)
    source, peer = TapGuest(h1), TapGuest(h3)
    for guest in (source, peer):
        write_domain(guest.host, guest)
        wait_for_vm(fleet, guest.mac)
    clone = TapGuest(h3, mac=source.mac)
    write_domain(h3, clone)
    wait_for_refusal(h3, "still runs on host 'h1'")

    write_domain(h1, source, "migration out")
    destination = TapGuest(h2, mac=source.mac)
    write_domain(h2, destination, "migration in")
    run_hook(h2, destination)
    clone.delete_guest()
    remove_domain(h3, clone)
    wait_until(lambda: not get_error(h3), "the clone's port has gone")
    write_domain(h2, destination)
    source.stop_guest()
    remove_domain(h1, source)
    fleet.run_overlayctl("wait", "--moves")
    assert find_vm(fleet, source.mac)["host"] == "h2"
    wait_for_delivery(peer, destination)


@pytest.mark.parametrize("adopted_count", [1, 2])
def test_idle_guest_keeps_its_vm_while_its_tunnel_is_replaced(fleet, adopted_count):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count, layout=UNNAMED_PORTS)
    peer, idle = TapGuest(h1), TapGuest(h2)
    for guest in (peer, idle):
        guest.announce_address()
        wait_for_vm(fleet, guest.mac)
    h2.run_shell("ip link set vxlan100 nomaster; ip link set br100 type bridge fdb_flush")
    # Its entry shows that the agent has read the ports since then.
    other = TapGuest(h2, vni=200)
    other.announce_address()
    wait_for_vm(fleet, other.mac)
    assert find_vm(fleet, idle.mac)
    h2.run_shell("ip link set vxlan100 master br100")
    wait_for_delivery(peer, idle)


def test_silent_guest_of_an_adopted_host_gets_broadcasts(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2, layout=UNNAMED_PORTS)
    peer, silent = TapGuest(h1), TapGuest(h2)
    wait_until(lambda: count_delivered(peer, silent, 1, BROADCAST_MAC), "a broadcast arrives")
    wait_for_delivery(silent, peer)
    wait_until(lambda: {vm["mac"] for vm in read_inventory(fleet)["vm"]} == {peer.mac, silent.mac},
               "no placeholder is left")


def test_tag_settings_apply_without_an_agent(fleet):
    [host] = create_reporting_hosts(fleet, 1, adopted_count=0)
    add_network_with_rules(fleet)
    guests = [TapGuest(host) for _ in range(3)]
    for guest, tags in zip(guests, ("", "7", "unknown")):
        write_domain(host, guest, tags=tags)
        wait_for_vm(fleet, guest.mac, tags=[1])
    host.agent.kill()
    steps = (("--libvirt-tags=true", [1, 7, 1]), ("--default-tags=7", [7, 7, 7]),
             ("--default-tags=2", [2, 7, 2]), ("--libvirt-tags=false", [2, 2, 2]))
    for option, expected_tags in steps:
        fleet.run_overlayctl("network", "set", "shop", option)
        assert [find_vm(fleet, guest.mac)["tags"] for guest in guests] == [
            [tag] for tag in expected_tags], option


def test_vm_that_restarts_after_the_eviction_of_its_host_keeps_its_tags(fleet):
    h1, h2, h3 = create_reporting_hosts(fleet, 3, adopted_count=0)
    guest = TapGuest(h1)
    write_domain(h1, guest)
    fleet.run_overlayctl("vm", "set-tags", wait_for_vm(fleet, guest.mac)["name"], 66)
    h1.agent.kill()
    fleet.run_overlayctl("evict", h1.name)
    write_domain(h3, TapGuest(h3, mac=guest.mac))
    wait_for_vm(fleet, guest.mac, host="h3", tags=[66])


def test_port_that_appears_while_its_agent_is_stopped_is_reported(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    add_network_with_rules(fleet, "--stateful=true", "--libvirt-tags=true")
    guest = TapGuest(h1)
    write_domain(h1, guest)
    wait_for_vm(fleet, guest.mac)
    for tag in range(2, 7):
        h1.agent.send_signal(signal.SIGSTOP)
        guest.delete_guest()
        remove_domain(h1, guest)
        guest = TapGuest(h1, mac=guest.mac)
        write_domain(h1, guest, tags=tag)
        h1.agent.send_signal(signal.SIGCONT)
        wait_for_vm(fleet, guest.mac, tags=[tag])


def test_container_that_changes_its_address_keeps_an_operators_tags(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2, layout=UNNAMED_PORTS)
    add_network_with_rules(fleet)
    denied, allowed, peer = map(LinuxGuest, (h1, h1, h2))
    for guest in (denied, allowed):
        guest.wait_for_ping(peer.ipv4)
    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, denied.mac)["name"], 66, "--wait")
    for guest in (denied, allowed):
        guest.mac = f"02{guest.mac[2:]}"
        guest.run_shell(f"ip link set nic1 down; ip link set nic1 address {guest.mac} up; "
                        f"ip link set eth0 address {guest.mac}")
        assert guest is allowed or not guest.can_ping(peer.ipv4, 2)
    allowed.wait_for_ping(peer.ipv4)
    assert not denied.can_ping(peer.ipv4) and not find_vm(fleet, denied.mac)


def test_idle_tagged_guest_keeps_its_network_in_a_take_over(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=1, layout=UNNAMED_PORTS)
    add_network_with_rules(fleet)
    peer, idle = TapGuest(h1), TapGuest(h2)
    for guest in (peer, idle):
        guest.announce_address()
        wait_for_vm(fleet, guest.mac)
    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, idle.mac)["name"], "1,2", "--wait")
    h2.run_shell("ip link set br100 type bridge fdb_flush")
    h2.take_over()
    wait_for_delivery(peer, idle)


def test_invalid_tags_do_not_matter_in_a_network_that_ignores_them(fleet):
    [host] = create_reporting_hosts(fleet, 1, adopted_count=0)
    guest = TapGuest(host)
    write_domain(host, guest, tags="-1")
    wait_for_vm(fleet, guest.mac)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="with a declared inventory, only `vm move` tells of a migration")
def test_unannounced_migration_of_a_declared_vm_keeps_its_network(fleet):
    h1, h2, h3 = fleet.create_hosts(3)
    peer, mover, _ = map(LinuxGuest, fleet.hosts)
    fleet.apply_inventory()
    h1.take_over()
    peer.wait_for_ping(mover.ipv4)
    mover.migrate_guest(h3)
    assert poll_until(lambda: peer.can_ping(mover.ipv4), 5)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a host that no controller hears cannot be told from a dead one")
def test_silent_host_keeps_a_running_vm_whose_address_has_a_clone(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=0)
    guest = TapGuest(h1)
    write_domain(h1, guest)
    wait_for_vm(fleet, guest.mac)
    write_domain(h2, TapGuest(h2, mac=guest.mac))
    wait_for_refusal(h2, "still runs on host 'h1'")
    h1.agent.kill()
    assert not poll_until(lambda: find_vm(fleet, guest.mac)["host"] == "h2", 60)
