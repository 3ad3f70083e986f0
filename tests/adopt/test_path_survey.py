"""An owner change probes only the peers that get frames."""

import json

from harness import FrameStream, TapGuest

IDLE_PEER_COUNT = 100


def declare_idle_peers(fleet, vni):
    """The underlay's own stack answers for them."""
    fleet.underlay.run_shell("ip route add local 198.51.100.0/24 dev lo")
    with fleet.inventory_path.open("a") as file:
        for index in range(1, IDLE_PEER_COUNT + 1):
            file.write(
                f'\n[[host]]\nname = "idle{index}"\naddress = "198.51.100.{index}"\n'
                f'managed = false\n[[vm]]\nname = "idle{index}"\nnetwork = "vni-{vni}"\n'
                f'host = "idle{index}"\nmac = "02:00:00:00:77:{index:02x}"\nport = "adopted"\n'
                f'interface = "tap0"\nmtu = {fleet.layout.mtu}\n')
    fleet.run_overlayctl("apply", fleet.inventory_path)


def start_counters(underlay):
    underlay.run_command(
        "nft", "add table ip probes; add counter ip probes idle; add counter ip probes active; "
        "add chain ip probes input { type filter hook prerouting priority 0; }; "
        "add rule ip probes input ip daddr 198.51.100.0/24 tcp dport 4789 counter name idle; "
        "add rule ip probes input ip daddr 192.0.2.0/24 tcp dport 4789 counter name active")


def read_counters(underlay):
    items = json.loads(underlay.run_command("nft", "--json", "reset", "counters").stdout)
    return {item["counter"]["name"]: item["counter"]["packets"]
            for item in items["nftables"] if "counter" in item}


def test_owner_change_probes_every_peer_of_continual_broadcasts(fleet):
    first, second = fleet.create_hosts(2)
    sender, receiver = TapGuest(first), TapGuest(second)
    fleet.apply_inventory()
    declare_idle_peers(fleet, sender.vni)
    start_counters(fleet.underlay)
    stream = FrameStream(sender, receiver, 20, destination_mac="ff:ff:ff:ff:ff:ff")
    stream.wait_for_progress()
    first.take_over("--force")
    stream.wait_for_progress()
    assert read_counters(fleet.underlay)["idle"] >= 64 * IDLE_PEER_COUNT
    assert stream.finish_stream().is_clean


def test_owner_change_probes_no_idle_peer(fleet):
    first, second = fleet.create_hosts(2)
    sender, receiver = TapGuest(first), TapGuest(second)
    fleet.apply_inventory()
    declare_idle_peers(fleet, sender.vni)
    start_counters(fleet.underlay)
    stream = FrameStream(sender, receiver)
    stream.wait_for_progress()
    for change_owner in (first.take_over, first.hand_back):
        change_owner("--force")
        stream.wait_for_progress()
        counters = read_counters(fleet.underlay)
        assert counters["idle"] == 0
        assert counters["active"] >= 64
    assert stream.finish_stream().is_clean
