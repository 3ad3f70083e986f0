"""Networks, rules and source addresses, while the frames stay in the kernel."""

import socket
import struct

import pytest

from flows import Flows, Sniffer
from harness import LinuxGuest
from harness.guest import parse_mac
from trial import create_twin, set_static_neighbors

STAGES = pytest.mark.parametrize("stage", ["legacy", "switched"])


def test_tenants_with_equal_addresses_stay_apart_through_a_cutover(trial):
    fleet = trial.fleet
    hosts = trial.create_hosts(2)
    first, second, bystander = LinuxGuest(hosts[0]), LinuxGuest(hosts[1]), LinuxGuest(hosts[1])
    # The VNIs differ only in their highest byte.
    twins = [create_twin(guest, guest.host, 0x10000 + guest.vni) for guest in (first, second)]
    fleet.apply_inventory(keys_by_vm={first: "tags = [7, 9]", twins[1]: "tags = [9]"})
    trial.select_path()
    trial.start_traffic(first, second)
    trial.start_traffic(*twins)
    sniffers = [Sniffer(bystander, "nic1")]
    sniffers += [Sniffer(host, host.get_bridge_name(vni)) for host in hosts for vni in host.vnis]
    identifiers = [flows.identifier for flows in trial.flows]
    for host in hosts:
        trial.log_step(f"take-over of {host.name}")
        host.take_over()
        trial.wait_for_fast_path()
    for stage in ("expanded", "switched", "legacy", "switched"):
        trial.set_stage(stage)
        trial.wait_for_fast_path()
    for host in hosts:
        trial.log_step(f"handover on {host.name}")
        host.hand_over()
        trial.wait_for_fast_path()
    for host in hosts:
        trial.log_step(f"hand-back of {host.name}")
        host.hand_back()
        trial.wait_for_progress()
    trial.check_traffic()
    assert not any(sniffer.count_frames(value) for sniffer in sniffers for value in identifiers)


@STAGES
def test_rules_and_removals_apply_once_they_are_confirmed(trial, stage):
    fleet = trial.fleet
    hosts = trial.create_hosts(2)
    first, second, third = LinuxGuest(hosts[0]), LinuxGuest(hosts[1]), LinuxGuest(hosts[0])
    tags = {first: "tags = [1]", second: "tags = [2]", third: "tags = [3]"}
    fleet.apply_inventory(keys_by_vm=tags)
    trial.adopt_fleet(stage)
    set_static_neighbors(*fleet.guests)
    denied = trial.start_flows(first, second)
    trial.start_traffic(third, second, port=6000)
    original = fleet.inventory_path.read_text().replace("managed = false", "")
    rule = 'vni = 100\nrules = [{ source_tag = %d, destination_tag = 2, action = "deny" }]'
    allowed = original.replace("vni = 100", rule % 4)
    entries = allowed.split("[[vm]]")
    lossy_intervals, denied_intervals = [], []

    def apply_text(description, text):
        start_time = trial.log_step(description)
        fleet.inventory_path.write_text(text)
        fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
        return start_time, trial.log_step(f"confirmed {description}")

    for description, text in (
        ("new rule", original.replace("vni = 100", rule % 1)),
        ("new tag", allowed.replace("tags = [1]", "tags = [1, 4]")),
        ("removal", "[[vm]]".join(entries[:1] + entries[2:])),
    ):
        trial.wait_for_fast_path()
        start_time, confirmed_time = apply_text(description, text)
        denied.wait_for_sent(1000)
        denied_intervals.append((confirmed_time, trial.log_step("end of the denial")))
        # The last datagrams before the next change can meet it on their way.
        denied.wait_for_sent(1000)
        end_time = apply_text("restoration", allowed)[1]
        denied.wait_for_progress()
        lossy_intervals.append((start_time, end_time))
    trial.wait_for_fast_path()
    record, *others = trial.finish_traffic()
    bypassed = [number for pair in denied_intervals for number in record.list_delivered(*pair)]
    assert not bypassed, trial.describe_numbers(record, bypassed)
    trial.check_records(others)
    trial.check_records([record], lossy_intervals=lossy_intervals)


@STAGES
def test_forged_source_address_reaches_no_guest(trial, stage):
    fleet = trial.fleet
    hosts = trial.create_hosts(2)
    first, second, neighbor = LinuxGuest(hosts[0]), LinuxGuest(hosts[1]), LinuxGuest(hosts[0])
    twin = create_twin(first, hosts[0], 200)
    LinuxGuest(hosts[1], 200)
    fleet.apply_inventory(keys_by_vm={first: "tags = [1]"})
    trial.adopt_fleet(stage)
    trial.start_traffic(first, second)
    trial.start_flows(neighbor, second, port=6000)
    trial.wait_for_fast_path()
    sniffers = [Sniffer(guest, "nic1") for guest in (first, second)]

    def send_frames(guest, source_mac, destination_mac, content):
        with guest.enter_namespace():
            handle = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        packet = struct.pack("!BBHIBBH4s4sHHHH", 0x45, 0, 28 + len(content), 0, 64, 17, 0,
                             socket.inet_aton(first.ipv4), socket.inet_aton(second.ipv4), 9, 9,
                             8 + len(content), 0) + content
        for ether_type in (b"\x08\0", b"\x81\0\0\0\x08\0", b"\x88\xb6") * 20:
            frame = parse_mac(destination_mac) + parse_mac(source_mac) + ether_type + packet
            handle.sendto(frame, ("nic1", 0))

    trial.log_step("forged frames")
    for source_mac in (first.mac, second.mac, "52:54:00:99:99:99"):
        for destination_mac in (first.mac, second.mac, "ff:ff:ff:ff:ff:ff"):
            send_frames(neighbor, source_mac, destination_mac, b"forged frame")
    send_frames(twin, first.mac, second.mac, b"forged frame")
    send_frames(neighbor, neighbor.mac, second.mac, b"genuine frame")
    trial.wait_for_fast_path()
    trial.check_traffic()
    assert [sniffer.count_frames(b"forged frame") for sniffer in sniffers] == [0, 0]
    assert sniffers[1].count_frames(b"genuine frame") >= 40


def test_check_finds_planted_faults(fleet):
    hosts = fleet.create_hosts(2)
    first, second = (LinuxGuest(host) for host in hosts)
    for address in (second.ipv4, second.ipv6):
        first.wait_for_ping(address)
    # Bit 416 behind the outer IP header is an IPv4 frame's destination port. Flow 0 is dropped,
    # and flow 2 is copied.
    fleet.underlay.run_command("nft", f"""add table ip faults
        add chain ip faults c {{ type filter hook forward priority 0; }}
        add rule ip faults c udp dport 4789 @th,416,16 5000 drop
        add rule ip faults c udp dport 4789 @th,416,16 5002 dup to {second.host.address}""")
    flows = Flows(first, second)
    flows.wait_for_sent(100)
    with first.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as handle:
        # A wrong CRC, and a right one with another identifier.
        for data in (bytes(20), bytes(12) + bytes.fromhex("7bd5c66f")):
            handle.sendto(data, (second.ipv4, 5004))
    flows.wait_for_progress()
    record = flows.finish_flows(0.2)
    record.arrivals.reverse()
    record.signals[1] = 1400
    violations = record.find_violations()
    assert 8 in violations["lost"] and 10 in violations["repeated"]
    assert 12 in violations["reordered"] and violations["false_signal"] == [1]
    assert violations["corrupted"] == violations["leaked"] == 1
