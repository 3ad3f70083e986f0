"""Filters, captures and routes that change while frames take the fast path."""

import json
import signal
import struct

from harness import DatagramStream, FrameStream, LinuxGuest, RoutedUnderlay, TcpStream, wait_until
from path_checks import (adopt_host, assert_clean, assert_fast_path, create_adopted_pair, get_port,
                         sample_counters, serialize_links, set_stage, start_capture,
                         wait_for_bypass, wait_for_port_path)

HOST_FIREWALL = """
iptables -A INPUT -m conntrack --ctstate ESTABLISHED,RELATED -j ACCEPT
iptables -A INPUT -s 192.0.2.0/24 -p udp -m multiport --dports 4789,6081 -j ACCEPT
iptables -A INPUT -i lo -j ACCEPT
iptables -P INPUT DROP
iptables -t nat -A POSTROUTING -s 192.168.122.0/24 -j MASQUERADE
"""


def make_chain(family, hook, rule):
    return (f"nft 'add table {family} t; add chain {family} t c {{ type filter hook {hook} "
            f"priority 0; }}; add rule {family} t c {rule}'")


def test_late_filters_apply(fleet):
    first, second = create_adopted_pair(fleet)
    serialize_links(first, second)
    host = first.host
    streams = [DatagramStream(first, second, 2000), DatagramStream(second, first, 2000)]
    wait_for_bypass(host, "vxlan")
    for addition, removal, reason in (
        (make_chain("bridge", "forward", "ip protocol icmp drop"), "nft delete table bridge t",
         "chain c of table bridge t"),
        (f"ebtables -A FORWARD -o {first.port} -p IPv4 --ip-protocol icmp -j DROP", "ebtables -F",
         "chain FORWARD"),
        ("sysctl -q net.bridge.bridge-nf-call-iptables=1; "
         "iptables-legacy -A FORWARD -p icmp -j DROP",
         "iptables-legacy -F", "iptables-legacy"),
        (make_chain("netdev", f"ingress device {first.port}", "ip protocol icmp drop"),
         "nft delete table netdev t", "chain c of table netdev t"),
    ):
        assert first.can_ping(second.ipv4, 5)
        host.run_shell(addition)
        wait_for_port_path(first, "bridged", reason)
        assert not first.can_ping(second.ipv4, 0.2), addition
        assert_fast_path(host, "vxlan", ["bridged"])
        host.run_shell(removal)
        wait_for_port_path(first, "bypass")

    # 134 bytes is the outer size of these echo requests, and of no other packet.
    for hook, key in (("output", "slow_peers"), ("input", "receive_vxlan")):
        assert first.can_ping(second.ipv4, 5)
        host.run_shell(make_chain("inet", hook, "udp dport 4789 ip length 134 drop"))
        wait_until(lambda: "table inet t" in str(host.get_status()["fast_path"][key]),
                   f"the status names the {hook} chain")
        assert not first.can_ping(second.ipv4, 0.2), hook
        host.run_shell("nft delete table inet t")
        wait_until(lambda: "table inet t" not in str(host.get_status()["fast_path"]),
                   "the status no longer names the chain")
    wait_for_bypass(host, "vxlan")
    assert_clean(*streams)


def test_bridge_filters_apply_while_overlayd_does_not_run(fleet):
    first, second = create_adopted_pair(fleet)
    serialize_links(first, second)
    for guest, other in ((first, second), (second, first)):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    streams = [DatagramStream(first, second, 2000), DatagramStream(second, first, 2000)]
    for guest, stream, signal_number in ((first, streams[0], signal.SIGSTOP),
                                         (second, streams[1], signal.SIGKILL)):
        host = guest.host
        assert_fast_path(host, "vxlan")
        host.daemon.send_signal(signal_number)
        host.run_shell(make_chain("bridge", "forward",
                                  f"iifname {guest.port} ip protocol udp counter"))
        # The lanes close after 3 s. A frame that arrives before then has taken the fast path.
        wait_until(lambda: "packets 0" not in host.run_shell("nft list table bridge t"),
                   "the bridge's rule counts a frame", 2)
        stream.wait_for_progress()
        host.daemon.send_signal(signal.SIGCONT)
    for stream in streams:
        stream.finish_stream(0)


def test_qdisc_and_filters_of_a_vxlan_device_apply(fleet):
    first, second = create_adopted_pair(fleet)
    serialize_links(first, second)
    host, device = first.host, first.host.get_vxlan_name(first.vni)
    connection = TcpStream(first, second)
    set_stage(fleet, "switched")
    # The filters drop ICMP, take TCP through an ifb device, and only classify the rest.
    host.run_shell(f"""ip link add shaper up type ifb
        tc qdisc add dev {device} root tbf rate 1gbit burst 1m limit 10m
        tc qdisc add dev {device} clsact
        tc filter add dev {device} egress protocol ip prio 2 u32 match ip protocol 6 0xff \
            action mirred egress redirect dev shaper
        ip link add discard up type ifb; tc qdisc add dev discard root pfifo limit 0
        tc filter add dev {device} egress protocol ip prio 2 u32 match ip protocol 1 0xff \
            action mirred egress redirect dev discard
        tc filter add dev {device} egress prio 3 u32 match u32 0 0 flowid 1""")
    wait_for_port_path(first, "slow", device)
    wait_until(lambda: not first.can_ping(second.ipv4, 0.5), "the filter drops ICMP")

    def count_packets(name):
        return json.loads(host.run_shell(f"tc -s -j qdisc show dev {name} root"))[0]["packets"]

    start_counts = count_packets(device), count_packets("shaper")
    streams = [DatagramStream(first, second, 2000),
               FrameStream(first, second, destination_mac="ff:ff:ff:ff:ff:ff")]
    counts = sample_counters(host, ["sent"])
    assert counts["sent_vxlan"] == 0, counts
    connection.wait_for_progress()
    assert_clean(*streams)
    assert count_packets(device) - start_counts[0] >= sum(stream.sent_count for stream in streams)
    assert count_packets("shaper") > start_counts[1]

    host.run_shell(f"tc qdisc delete dev {device} root; tc filter delete dev {device} egress")
    assert_fast_path(host, "geneve", directions=["sent"])
    assert "4c:44:54" not in host.run_shell(f"bridge fdb show dev {device}")
    host.run_shell(f"tc qdisc add dev {device} root pfifo")
    wait_for_port_path(first, "slow", device)
    host.hand_back()
    assert "127.0.0.1" not in host.run_shell(f"bridge fdb show dev {device}")
    assert_clean(connection)


def test_ordinary_firewall_keeps_the_fast_path(fleet):
    first, second = create_adopted_pair(fleet)
    serialize_links(first, second)
    host = first.host
    host.run_shell(HOST_FIREWALL)
    streams = [TcpStream(first, second), DatagramStream(second, first, 2000)]

    def count_accepted_packets():
        return int(host.run_shell("iptables -nvxL INPUT 2").split()[0])

    for stage, format_name in (("legacy", "vxlan"), ("switched", "geneve")):
        set_stage(fleet, stage)
        assert_fast_path(host, format_name)
        accepted_count, received_count = count_accepted_packets(), streams[1].sent_count
        sample_counters(host, ["received"])
        received_count = streams[1].received_count - received_count
        assert count_accepted_packets() - accepted_count >= received_count > 0
    assert_clean(*streams)


def test_capture_and_vm_counters_have_every_frame(fleet):
    first, second = create_adopted_pair(fleet)
    serialize_links(first, second)
    host = first.host
    streams = [DatagramStream(first, second, 2000), DatagramStream(second, first, 2000)]
    assert_fast_path(host, "vxlan")
    path = fleet.directory / "frames.pcap"
    capture = start_capture(first, path)
    first_numbers = [stream.sent_count + 1 for stream in streams]
    sample_counters(host, ["sent", "received"])
    expected_keys = {(stream.identifier, number) for stream, start in zip(streams, first_numbers)
                     for number in range(start, stream.received_count)}
    assert expected_keys

    def has_captured_all():
        data = path.read_bytes()
        return all(key + struct.pack("!I", number) in data for key, number in expected_keys)

    wait_until(has_captured_all, "the capture has every frame")
    capture.terminate()
    capture.wait()
    wait_for_port_path(first, "bypass")
    assert_fast_path(host, "vxlan")
    assert_clean(*streams)
    port = get_port(first)
    assert port["sent_frames"] >= streams[0].sent_count, port
    assert port["received_frames"] >= streams[1].sent_count, port


class TwoUplinkUnderlay(RoutedUnderlay):
    """Each host has its address on lo, and hashes its packets' ports to two uplinks."""

    def connect_host(self, host):
        for index in range(2):
            name = self.create_link(host, f"eth{index}")
            prefix = f"172.{16 + index}.{host.address.split('.')[-1]}"
            self.run_shell(f"ip address add {prefix}.1/24 dev {name}; ip route append "
                           f"{host.address} via {prefix}.2")
            host.run_shell(f"ip address add {prefix}.2/24 dev eth{index}")
        host.run_shell(f"""ip address add {host.address}/32 dev lo
            sysctl -q net.ipv4.fib_multipath_hash_policy=1
            ip route add default src {host.address} nexthop via {prefix}.1 \
                nexthop via {prefix.replace("172.17", "172.16")}.1""")


def test_frames_follow_routes_and_neighbors(fleet):
    hosts = fleet.create_hosts(2, underlay=TwoUplinkUnderlay)
    first, second = (LinuxGuest(host) for host in hosts)
    fleet.apply_inventory()
    for host in hosts:
        adopt_host(host, "--uplink=eth0", "--uplink=eth1")
    host = first.host
    # Each source port must have one uplink, for the packets of overlayd and of the classifier.
    fleet.underlay.run_command("nft", """add table ip paths
        add set ip paths seen { typeof udp sport . iifname; flags dynamic; }
        add chain ip paths forward { type filter hook forward priority 0; }
        add rule ip paths forward ip saddr 192.0.2.1 udp dport 4789 \
            add @seen { udp sport . iifname }
        """)
    streams = [DatagramStream(first, second, 100) for _ in range(24)]
    assert_fast_path(host, "vxlan", directions=["sent"])
    seen = fleet.underlay.run_shell("nft list set ip paths seen").split("elements")[1]
    pairs = [element.strip("={} \t\n").split(" . ") for element in seen.split(",")]
    assert len({port for port, _ in pairs}) == len(pairs), seen
    assert len({uplink for _, uplink in pairs}) == 2, seen

    def count_sent_packets(uplink):
        return int(host.run_shell(f"ip -s link show {uplink}").split("TX:")[1].split()[7])

    host.run_shell(f"ip route add {second.host.address} via 172.16.1.1")
    sample_counters(host, ["sent"])
    packet_count = count_sent_packets("eth1")
    assert_fast_path(host, "vxlan", directions=["sent"])
    # The connection to the controller may still use that uplink.
    assert count_sent_packets("eth1") - packet_count < 100
    assert_clean(*streams)

    # Only the classifier sends to the unmanaged peer's next hop, whose address then changes.
    second.host.hand_back()
    stream = DatagramStream(first, second, 2000)
    assert_fast_path(host, "vxlan", directions=["sent"])
    host.run_shell("""sysctl -q net.ipv4.neigh.eth0.delay_first_probe_time=0
        sysctl -q net.ipv4.neigh.eth0.retrans_time_ms=100
        ip address add 172.18.0.2/24 dev eth0""")
    fleet.underlay.run_shell("ip address add 172.18.0.1/24 dev h1-eth0")
    host.run_shell(f"""ip neighbor add 172.18.0.1 lladdr 02:00:00:00:00:99 dev eth0 nud stale
        ip route replace {second.host.address} via 172.18.0.1""")
    wait_until(lambda: "REACHABLE" in host.run_shell("ip neighbor show 172.18.0.1"),
               "the stale neighbor entry is replaced")
    stream.wait_for_progress()
    assert_fast_path(host, "vxlan", directions=["sent"])
    stream.finish_stream(0)
