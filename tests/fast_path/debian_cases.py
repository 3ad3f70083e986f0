"""The tests that need modules of Debian's kernels. test_debian_kernels.py runs them in QEMU."""

import json
import re
import socket

from harness import DatagramStream, LinuxGuest, SwitchedUnderlay, TcpStream, wait_until
from path_checks import (adopt_host, assert_clean, assert_fast_path, create_adopted_pair,
                         sample_counters, serialize_links, set_stage, start_capture,
                         wait_for_port_path)

TAG_OPTION = "0000000700000009"


def test_geneve_device_and_tshark_decode_the_packets(fleet):
    first, second = create_adopted_pair(fleet, underlay=SwitchedUnderlay)
    set_stage(fleet, "switched")
    underlay = fleet.underlay
    # The switch has a copy of each packet decapsulated by the kernel's Geneve device, behind a
    # veth pair without offloads, which segments the aggregates as a NIC would.
    underlay.run_shell(f"""
        ip netns add decoder
        ip link add mirror mtu 1600 up type veth peer copy mtu 1600 netns decoder
        ethtool -K mirror tx off
        tc qdisc add dev h1-eth0 clsact
        tc filter add dev h1-eth0 ingress protocol ip u32 match ip dport 6081 0xffff \
            action mirred egress mirror dev mirror
        ip -n decoder link set copy up address $(ip -n h2 -br link show eth0 | awk '{{print $3}}')
        ip -n decoder address add {second.host.address}/24 dev copy
        ip -n decoder link add geneve0 up type geneve id 100 remote {first.host.address}
        # A merged packet would show an unfinished checksum.
        ip netns exec decoder ethtool -K geneve0 gro off""")
    streams = [TcpStream(first, second, 256 << 10), DatagramStream(first, second, 100),
               TcpStream(first, second, 256 << 10, address=second.ipv6)]
    assert_fast_path(first.host, "geneve", directions=["sent"])

    def read_fields(device, capture_filter, *fields):
        path = fleet.directory / f"{device}.pcap"
        underlay.run_command("ip", "netns", "exec", "decoder", "dumpcap", "-q", "-c", 200, "-i",
                             device, "-f", capture_filter, "-w", path)
        options = [f"-o{name}.check_checksum:TRUE" for name in ("ip", "tcp", "udp")]
        output = underlay.run_command("tshark", "-r", path, "-Tfields", *options,
                                      *(f"-e{field}" for field in fields)).stdout
        return [line.split("\t") for line in output.splitlines()]

    statuses = ("ip.checksum.status", "tcp.checksum.status", "udp.checksum.status")
    good, absent = "1", "3"
    packets = read_fields("copy", "udp[12:4] >> 8 = 100", "geneve.option.unknown.data",
                          "_ws.malformed", *statuses)
    assert len(packets) == 200
    for option, malformed, ip, tcp, udp in packets:
        assert (option.replace(":", ""), malformed) == (TAG_OPTION, "")
        outer_udp, _, inner_udp = udp.partition(",")
        assert set(ip.split(",")) == {good} and outer_udp in (absent, good), (ip, udp)
        assert tcp + inner_udp == good, (tcp, udp)
    # Only overlayd's own packets have an outer checksum.
    assert sum(packet[-1].startswith(absent) for packet in packets) > 100
    frames = read_fields("geneve0", f"ether src {first.mac} and (tcp or udp)", "eth.type",
                         *statuses)
    assert {frame[0] for frame in frames} == {"0x0800", "0x86dd"}
    assert all(set(frame[1:]) <= {good, ""} and good in frame[2:] for frame in frames), frames
    assert_clean(*streams)


class BondedUnderlay(SwitchedUnderlay):
    """Each host has its address on a VLAN of a bond, whose NIC has four queues and XPS."""

    def connect_host(self, host):
        name = f"{host.name}-eth0"
        queues = "numtxqueues 4 numrxqueues 4"
        self.run_shell(f"""
            ip link add {name} mtu {self.mtu} {queues} up type veth \
                peer eth0 mtu {self.mtu} {queues} netns {host.name}
            ip link add {name}.7 link {name} up master switch type vlan id 7""")
        self.set_receive_cpu(name, 0)
        host.run_shell(f"""
            ip link add bond0 mtu {self.mtu} up type bond mode active-backup
            ip link set eth0 master bond0
            tc qdisc add dev eth0 root mq
            ip link add vlan7 link bond0 up type vlan id 7
            ip address add {host.address}/24 dev vlan7
            ip netns exec {host.name} sh -ec 'for cpu in 0 1 2 3; do
                echo $((1 << cpu)) >/sys/class/net/eth0/queues/tx-$cpu/xps_cpus; done'""")


def test_both_paths_leave_through_one_queue(fleet):
    first, second = (LinuxGuest(host) for host in fleet.create_hosts(2, underlay=BondedUnderlay))
    fleet.apply_inventory()
    first.host.set_receive_cpu(first.port, 1)
    stream = DatagramStream(first, second, 200, frame_size=1400)
    host = first.host
    adopt_host(host)
    assert_fast_path(host, "vxlan", directions=["sent"])

    def list_busy_queues():
        def read_byte_counts():
            qdiscs = json.loads(host.run_shell("tc -s -j qdisc show dev eth0"))
            return {qdisc["parent"]: qdisc["bytes"] for qdisc in qdiscs
                    if re.fullmatch(r"\w*:[1-4]", qdisc.get("parent", ""))}

        start = read_byte_counts()
        sample_counters(host, ["sent"])
        # The other queues have the control messages, and the connection to the controller.
        return [queue for queue, count in read_byte_counts().items()
                if count - start[queue] > 50_000]

    fast_queues = list_busy_queues()
    capture = start_capture(first, fleet.directory / "frames.pcap")
    assert len(fast_queues) == 1 and list_busy_queues() == fast_queues
    capture.terminate()
    wait_for_port_path(first, "bypass")
    host.hand_back()
    assert host.run_shell("tc filter show dev eth0 egress") == ""
    assert_clean(stream)


def test_fq_keeps_the_order_of_punted_frames(fleet):
    first, second = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory()
    serialize_links(first, second)
    host = first.host
    host.run_shell("tc qdisc add dev eth0 root handle 1: tbf rate 1mbit burst 3000 limit 1000000; "
                   "tc qdisc add dev eth0 parent 1:1 fq")
    adopt_host(host)
    # It keeps the route open and the lanes granted.
    stream = DatagramStream(first, second, 20)
    with second.enter_namespace():
        server = socket.socket(type=socket.SOCK_DGRAM)
    with first.enter_namespace():
        client = socket.socket(type=socket.SOCK_DGRAM)
    with server, client:
        server.bind((second.ipv4, 0))
        server.settimeout(30)
        client.connect(server.getsockname())
        wait_until(lambda: host.get_status()["counters"]["kernel_sent"] > 0,
                   "the route is open", 60)
        # The fragments are punted while the earlier datagrams wait in the qdisc.
        sizes = [1000] * 40 + [3000] + [1000] * 10
        for number, size in enumerate(sizes):
            client.send(bytes([number]) * size)
        assert [server.recv(4000)[0] for _ in sizes] == list(range(len(sizes)))
    assert_clean(stream)
