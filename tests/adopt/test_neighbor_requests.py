"""ARP and neighbor discovery of Linux guests, on a network with many hosts."""

import itertools
import json

from harness import LinuxGuest, wait_until

ABSENT_HOST_COUNT = 9
VIRTUAL_MAC = "00:00:5e:00:01:07"
# Inner ARP requests and neighbor solicitations for one absent host, by their offsets in VXLAN.
COUNTER_RULES = """
add table ip count; add counter ip count floods
add chain ip count input { type filter hook prerouting priority 0; }
add rule ip count input ip daddr 192.0.2.100 udp dport 4789 @th,224,16 0x0806 counter name floods
add rule ip count input ip daddr 192.0.2.100 udp dport 4789 @th,224,16 0x86dd @th,288,8 58 \
    @th,560,8 135 @th,304,16 0xfd00 counter name floods
"""


def create_large_network(fleet):
    """Returns the guests of two adopted hosts, and that of an unmanaged one. The other hosts of
    the network exist only in the inventory."""
    guests = [LinuxGuest(host) for host in fleet.create_hosts(3)]
    fleet.apply_inventory(keys_by_vm={guest: f'extra_macs = ["{VIRTUAL_MAC}"]' for guest in guests})
    fleet.adopt_hosts(guests[0].host, guests[1].host)
    for index in range(100, 100 + ABSENT_HOST_COUNT):
        fleet.run_overlayctl("host", "add", f"absent{index}", "--address", f"192.0.2.{index}",
                             "--unmanaged")
        fleet.run_overlayctl("vm", "add", f"absent{index}", "--network", "vni-100", "--host",
                             f"absent{index}", "--mac", f"52:54:00:01:00:{index:02x}", "--port",
                             "adopted")
    wait_until(lambda: guests[0].host.get_status()["fast_path"]["peer_count"]
               == 2 + ABSENT_HOST_COUNT,
               "h1 has all hosts in its tables")
    fleet.underlay.run_command("nft", COUNTER_RULES)
    # A guest's own retry would hide an answer that overlayd has not found.
    guests[0].run_shell("for family in ipv4 ipv6; do sysctl -qw "
                        "net.$family.neigh.eth0.retrans_time_ms=60000; done")
    return guests


def count_floods(fleet):
    output = fleet.underlay.run_command("nft", "-j", "list", "counter", "ip", "count", "floods")
    return json.loads(output.stdout)["nftables"][1]["counter"]["packets"]


def resolve_address(guest, address):
    """Returns the MAC address that one new request finds."""
    guest.run_shell(f"ip neighbor flush to {address} dev eth0 nud all")
    assert guest.can_ping(address, 10)
    return json.loads(guest.run_shell(f"ip -j neighbor show to {address}"))[0]["lladdr"]


def get_counts(fleet, host):
    """Returns the requests that `host` has directed, and the floods that an absent host has got."""
    return host.get_status()["counters"]["neighbor_requests_directed"], count_floods(fleet)


def test_known_address_is_asked_of_one_host(fleet):
    requester, *owners = create_large_network(fleet)
    holders = itertools.cycle(owners)

    def has_round_with_one_flood():
        """The first round teaches the addresses, and a busy machine can make an answer late."""
        directed_count, flood_count = get_counts(fleet, requester.host)
        for owner in owners:
            for address in (owner.ipv4, owner.ipv6):
                assert resolve_address(requester, address) == owner.mac
        # This address changes its guest without an announcement. Its request times out, and does
        # so after any of the earlier ones.
        holder = next(holders)
        holder.run_shell("ip address add 10.100.0.77/32 dev eth0")
        assert resolve_address(requester, "10.100.0.77") == holder.mac
        holder.run_shell("ip address delete 10.100.0.77/32 dev eth0")
        wait_until(lambda: count_floods(fleet) > flood_count, "the last request is flooded")
        return get_counts(fleet, requester.host) == (directed_count + 5, flood_count + 1)

    wait_until(has_round_with_one_flood, "only the unanswered request of a round is flooded")


def test_failover_and_duplicate_detection_work_on_a_large_network(fleet):
    requester, *owners = create_large_network(fleet)
    address = "10.100.0.88"
    for owner in owners:
        owner.run_shell("sysctl -qw net.ipv4.conf.all.arp_notify=1 net.ipv4.conf.all.arp_ignore=1;"
                        f"ip link add virtual link eth0 address {VIRTUAL_MAC} type macvlan")
    for owner in [*owners, owners[0]]:
        # Linux sends a gratuitous ARP request when the device comes up.
        owner.run_shell(f"ip address add {address}/32 dev virtual; ip link set virtual up")
        requester.wait_for_ping(address)
        assert resolve_address(requester, address) == VIRTUAL_MAC
        owner.run_shell("ip link set virtual down; ip address flush dev virtual")

    for owner in owners:
        assert resolve_address(requester, owner.ipv6) == owner.mac
        requester.run_shell(f"ip address add {owner.ipv6}/64 dev eth0")
        wait_until(lambda: "dadfailed" in requester.run_shell(f"ip address show to {owner.ipv6}"),
                   f"the requester finds that {owner.name} has the address")
