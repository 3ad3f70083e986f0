"""Hosts with one `external` VXLAN device. test_debian_kernel.py runs these cases."""

import json
import signal

from discovery.scripted_cloud import add_reporting_hosts, wait_for_vm, write_domain
from discovery_faults.frame_recorder import FrameRecorder
from harness import DatagramStream, FrameStream, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.guest import BROADCAST_MAC
from single_device import LAYOUT, VLAN_OFFSET, SingleDeviceEvpn, add_network, create_devices


def create_hosts(fleet, host_count, vnis):
    for host in fleet.create_hosts(host_count, LAYOUT):
        create_devices(host)
        for vni in vnis:
            add_network(host, vni)
    return add_reporting_hosts(fleet)


def create_guest(host, vni):
    """A host's guests have one address in all networks."""
    guest = TapGuest(host, vni, mac=f"52:54:00:00:01:0{host.name[1:]}")
    write_domain(host, guest)
    return guest


def test_rollout_with_frr(fleet):
    """A shorter check_rollout(), because the machine is emulated."""
    cloud = SingleDeviceEvpn(fleet, host_count=2)
    h1, h2 = cloud.hosts
    client, server, mover = map(cloud.create_vm, (h1, h2, h1))
    streams = [cloud.connect_guests(client, server), cloud.connect_guests(server, mover)]
    cloud.start_agents()

    def check_guests():
        cloud.check_services(mover)
        for stream in streams:
            stream.wait_for_progress()

    def migrate_guest(host):
        cloud.migrate_vm(mover, host)
        check_guests()
        wait_for_vm(fleet, mover.mac, host=host.name)
        fleet.run_overlayctl("wait", "--moves")

    for guest in fleet.guests:
        wait_for_vm(fleet, guest.mac)
    h1.take_over()
    migrate_guest(h2)
    h2.take_over()
    fleet.roll_out("switched")
    migrate_guest(h1)
    h1.hand_back()
    check_guests()
    h1.take_over()
    fleet.roll_out("contracted")
    fleet.finalize_rollout()

    fleet.underlay.add_fault("udp dport 4789")
    newcomers = [cloud.create_vm(host, 101) for host in (h1, h2)]
    newcomers[0].wait_for_ping(newcomers[1].ipv4)
    cloud.delete_vm(newcomers[0])
    check_guests()
    for stream in streams:
        report = stream.finish_stream()
        assert report.is_clean, report


def test_vlans_stay_apart_and_lose_nothing(fleet):
    """The kernel lists VLANs 10 to 12 as one range."""
    h1, h2 = hosts = create_hosts(fleet, 2, (100, 101, 102, 200))
    recorder = FrameRecorder()
    guests = [recorder.add_guest(create_guest(host, vni)) for host in hosts for vni in (101, 200)]
    guests.append(recorder.add_guest(TapGuest(h1, 101)))
    recorder.wait_for_connectivity()
    # The fast path takes only IP.
    client, server = map(LinuxGuest, hosts)
    client.wait_for_ping(server.ipv4)
    streams = [TcpStream(client, server), DatagramStream(client, server, 50)]
    first_round = recorder.round_number
    for host in hosts:
        host.take_over()
        recorder.wait_for_rounds(25)

    def has_used_fast_path(host):
        counters = host.get_status()["counters"]
        return counters["sent_bridged"] > 0 and counters["received_bridged"] > 0

    for stage in ("expanded", "switched"):
        fleet.run_overlayctl("stage", stage, "--all", "--wait")
    for host in hosts:
        wait_until(lambda: has_used_fast_path(host), f"{host.name} forwards in the kernel")
        add_network(host, 300)
        recorder.add_guest(create_guest(host, 300))
    recorder.wait_for_connectivity()
    h1.hand_back()
    recorder.wait_for_rounds(25)
    recorder.wait_for_connectivity()
    recorder.assert_isolation()
    for stream in streams:
        stream.wait_for_progress()
        report = stream.finish_stream()
        assert report.is_clean, report
    assert not recorder.list_lost_rounds(guests, first_round)
    recorder.stop_thread()
    assert not any(host["error"] for host in fleet.get_status()["hosts"])


def test_late_qdisc_and_filter_apply(fleet):
    h1, _ = hosts = create_hosts(fleet, 2, (100, 101))
    client, server = map(LinuxGuest, hosts)
    sender, receiver = (create_guest(host, 101) for host in hosts)
    for host in hosts:
        host.take_over()
    for guest in (client, server, sender, receiver):
        wait_for_vm(fleet, guest.mac)
    client.wait_for_ping(server.ipv4)
    connection = TcpStream(client, server)
    h1.run_shell("""tc qdisc add dev vxlan0 root pfifo limit 1000
        tc qdisc add dev vxlan0 clsact
        ip link add discard up type ifb; tc qdisc add dev discard root pfifo limit 0
        tc filter add dev vxlan0 egress protocol ip u32 match ip protocol 1 0xff \\
            action mirred egress redirect dev discard""")
    wait_until(lambda: not client.can_ping(server.ipv4, 2), "the filter drops ICMP")

    def count_queued_packets():
        return json.loads(h1.run_shell("tc -s -j qdisc show dev vxlan0 root"))[0]["packets"]

    start_count = count_queued_packets()
    streams = [DatagramStream(client, server, 50), FrameStream(sender, receiver, 50),
               FrameStream(client, server, 50, destination_mac=BROADCAST_MAC)]
    for stream in [*streams, connection]:
        stream.wait_for_progress()
    for stream in streams:
        report = stream.finish_stream()
        assert report.is_clean, report
    assert count_queued_packets() - start_count >= sum(stream.sent_count for stream in streams)

    h1.run_shell("tc qdisc delete dev vxlan0 root; tc filter delete dev vxlan0 egress")
    client.wait_for_ping(server.ipv4)
    wait_until(lambda: "127.0.0.1" not in h1.run_shell("bridge fdb show dev vxlan0"),
               "the detour's entries are removed")
    assert connection.finish_stream().is_clean


def test_move_changes_no_entry_of_another_vlan(fleet):
    h1, h2 = hosts = create_hosts(fleet, 2, (100, 101))
    for host in hosts:
        host.take_over()
    mover = LinuxGuest(h1)
    bystander, peer = TapGuest(h2, 101, mac=mover.mac), TapGuest(h1, 101)
    for guest in (bystander, peer):
        write_domain(guest.host, guest)
    wait_until(lambda: [len(host.get_status()["ports"]) for host in hosts] == [2, 1],
               "both hosts have their VMs")
    fleet.run_overlayctl("wait")
    stream = FrameStream(peer, bystander, 50)
    stream.wait_for_progress()
    fleet.run_overlayctl("vm", "move", f"vni-100-{mover.mac.replace(':', '')}", "h2", "--wait")
    stream.wait_for_progress()
    mover.migrate_guest(h2)
    fleet.run_overlayctl("wait", "--moves")
    stream.wait_for_progress()
    assert stream.finish_stream().is_clean
    entries = json.loads(h2.run_shell("bridge -json fdb show br br0"))
    assert {(entry["vlan"], entry["ifname"]) for entry in entries
            if entry["mac"] == mover.mac and "vlan" in entry} == {
        (guest.vni - VLAN_OFFSET, guest.port) for guest in (mover, bystander)}


def test_unsupported_settings_are_refused_and_blocked(fleet):
    h1, h2 = create_hosts(fleet, 2, (100, 101))
    sender, receiver = TapGuest(h1), TapGuest(h2)
    for guest in (sender, receiver):
        write_domain(guest.host, guest)
        wait_for_vm(fleet, guest.mac)
    for command, undo_command, cause in (
        (f"bridge vlan add dev {sender.port} vid 11", f"bridge vlan del dev {sender.port} vid 11",
         f"port {sender.port} has a VLAN that an adopted host blocks"),
        ("ip address add 10.0.0.1/24 dev vlan10", "ip address flush dev vlan10",
         "device vlan10 above bridge br0 has the address"),
        ("sysctl -qw net.bridge.bridge-nf-call-iptables=1",
         "sysctl -qw net.bridge.bridge-nf-call-iptables=0", "one VLAN another's fragments"),
    ):
        h1.run_shell(command)
        refusal = h1.take_over(check=False)
        assert refusal.returncode == 3 and cause in refusal.stderr, refusal.stderr
        h1.run_shell(undo_command)
    h1.take_over()
    stream = FrameStream(sender, receiver, 50)
    stream.wait_for_progress()
    assert stream.finish_stream().is_clean

    # Until overlayd has read a port's new VLAN, the port is in neither network.
    other = TapGuest(h1, 101)
    write_domain(h1, other)
    wait_for_vm(fleet, other.mac)
    fleet.run_overlayctl("wait")
    h1.daemon.send_signal(signal.SIGSTOP)
    h1.run_shell(f"bridge vlan add dev {sender.port} vid 11 pvid untagged;"
                 f"bridge vlan del dev {sender.port} vid 10")
    streams = [FrameStream(sender, receiver, 50),
               FrameStream(sender, other, 50, destination_mac=BROADCAST_MAC)]
    wait_until(lambda: all(stream.sent_count >= 25 for stream in streams), "the guest has sent")
    for stream in streams:
        stream.finish_stream(timeout_s=0)
        assert stream.received_count == 0
    h1.daemon.send_signal(signal.SIGCONT)
