"""Runs overlay-fabric between real network namespaces."""

import contextlib
import ctypes
import json
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
IP_MTU = 14
VXLAN_PORT = 4789
TIMEOUT_S = 20
LIBC = ctypes.CDLL(None, use_errno=True)


class Namespace:
    """An anonymous network namespace, which ends with its last descriptor."""

    def __init__(self, index):
        self.name = f"h{index}"
        self.address = f"10.0.0.{index + 1}"
        with self.enter(lambda: LIBC.unshare(CLONE_NEWNET)):
            self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"

    @contextlib.contextmanager
    def enter(self, switch=None):
        with open("/proc/thread-self/ns/net") as original:
            result = switch() if switch else LIBC.setns(self.descriptor, CLONE_NEWNET)
            assert result == 0, os.strerror(ctypes.get_errno())
            try:
                yield
            finally:
                LIBC.setns(original.fileno(), CLONE_NEWNET)

    def open_socket(self, port=0, kind=socket.SOCK_DGRAM):
        with self.enter():
            result = socket.socket(socket.AF_INET, kind)
        result.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
        result.settimeout(TIMEOUT_S)
        result.bind((self.address, port))
        return result


class Fabric:
    def __init__(self, directory, config):
        directory.mkdir()
        self.directory = directory
        self.events = []
        paths = {"control_socket": str(directory / "s"), "output_directory": str(directory)}
        (directory / "config.json").write_text(json.dumps({"version": 1, **paths, **config}))
        program = Path(os.environ["OVERLAY_BIN_DIRECTORY"], "overlay-fabric")
        self.process = subprocess.Popen(
            [program, "--config", directory / "config.json"], stdout=subprocess.PIPE)

    def wait_until_ready(self):
        assert self.process.stdout.readline() == b"ready\n"
        control = socket.socket(socket.AF_UNIX)
        control.settimeout(TIMEOUT_S)
        control.connect(str(self.directory / "s"))
        self.control = control.makefile("rw")

    def send_line(self, line):
        print(line, file=self.control, flush=True)
        while "event" in (reply := json.loads(self.control.readline())):
            self.events.append(reply)
        return reply

    def run_command(self, command, **arguments):
        reply = self.send_line(json.dumps({"command": command, **arguments}))
        assert reply["ok"], reply
        return reply

    def set_rule(self, match, effect):
        self.run_command("set_rule", rule={"id": "rule", "match": match, "effect": effect})

    def get_counters(self):
        return self.run_command("get_counters")["counters"]


@pytest.fixture
def start_network(tmp_path):
    """Returns a function that starts fabrics for two hosts, the second on the last machine."""
    hosts = [Namespace(0), Namespace(1)]
    machine_namespace = Namespace(2)
    fabrics = []

    def start(machine_count=1, prefix_length=32, **config):
        config["machines"] = [
            {"address": "127.0.0.1", "port": 7100 + index} for index in range(machine_count)]
        config["endpoints"] = [
            {"name": host.name, "address": host.address, "namespace": host.path,
             "prefix_length": prefix_length, "machine_index": machine_index}
            for host, machine_index in zip(hosts, (0, machine_count - 1))]
        with machine_namespace.enter():
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            for index in range(machine_count):
                fabrics.append(Fabric(tmp_path / str(index),
                                      {"thread_count": 2, "machine_index": index, **config}))
        for fabric in fabrics:
            fabric.wait_until_ready()
        return fabrics[0], *hosts

    start.fabrics = fabrics

    yield start
    for fabric in fabrics:
        fabric.process.kill()
        fabric.process.wait()
    for namespace in (*hosts, machine_namespace):
        os.close(namespace.descriptor)


def open_lane(source, destination):
    sender = source.open_socket()
    sender.connect((destination.address, VXLAN_PORT))
    return sender


def build_packet(sequence, size=100):
    return struct.pack("!III", 0x08000000, 7 << 8, sequence).ljust(size, b"\0")


def receive_sequence(receiver):
    return struct.unpack_from("!I", receiver.recv(2000), 8)[0]


@pytest.mark.parametrize("machine_count", [1, 2])
def test_each_lane_is_lossless_and_ordered_while_delays_change(start_network, machine_count):
    fabric, source, destination = start_network(
        machine_count, paths=[{"delay_us": 50}, {"delay_us": 500}, {"delay_us": 5000}])
    receiver = destination.open_socket(VXLAN_PORT)
    lanes = [open_lane(source, destination) for _ in range(8)]
    packet_count = 24000
    for sequence in range(packet_count):
        if sequence % 1000 == 0:
            fabric.set_rule({}, {"extra_delay_us": 100000 * (sequence // 1000 % 2)})
        lanes[sequence % len(lanes)].send(build_packet(sequence, 100 + sequence % 1400))
    received = [receive_sequence(receiver) for _ in range(packet_count)]
    assert received != sorted(received), "unequal paths must reorder between lanes"
    for lane in range(len(lanes)):
        assert [sequence for sequence in received if sequence % len(lanes) == lane] == list(
            range(lane, packet_count, len(lanes)))
    counters = fabric.get_counters()
    assert counters["frames_by_format"] == {"vxlan": packet_count, "geneve": 0}
    assert counters["overflow"] == 0


@pytest.mark.parametrize("machine_count, prefix_length", [(1, 24), (2, 32)])
def test_tcp_crosses_on_link_and_through_the_gateway(start_network, machine_count, prefix_length):
    _, source, destination = start_network(machine_count, prefix_length)
    server = destination.open_socket(80, socket.SOCK_STREAM)
    server.listen()
    client = source.open_socket(0, socket.SOCK_STREAM)
    client.connect((destination.address, 80))
    content = os.urandom(4 << 20)
    threading.Thread(target=client.sendall, args=(content,)).start()
    assert server.accept()[0].makefile("rb").read(len(content)) == content


def test_no_packet_arrives_before_its_delay(start_network):
    _, source, destination = start_network(paths=[{"delay_us": 30000}])
    receiver = destination.open_socket(VXLAN_PORT)
    lane = open_lane(source, destination)
    start_time = time.monotonic()
    lane.send(build_packet(0))
    receive_sequence(receiver)
    assert time.monotonic() - start_time >= 0.03


def test_link_delay_covers_the_wait_for_a_batch(start_network):
    _, source, destination = start_network(2, link_batch_us=300000, clock_offset_ns=10**12)
    receiver = destination.open_socket(VXLAN_PORT)
    open_lane(source, destination).send(build_packet(0))
    receive_sequence(receiver)
    assert 299000 < start_network.fabrics[1].get_counters()["link_delay_us"]["max"] < 20 * 10**6


def test_kernel_accepts_the_icmp_errors(start_network):
    fabric, source, destination = start_network(paths=[{"mtu": 1400}])
    lane = open_lane(source, destination)
    lane.send(build_packet(0, 1500))
    with pytest.raises(OSError, match="Message too long"):
        lane.recv(1)
    assert lane.getsockopt(socket.IPPROTO_IP, IP_MTU) == 1400
    with destination.open_socket(VXLAN_PORT), pytest.raises(ConnectionRefusedError):
        fabric.set_rule({"format": "vxlan"}, {"reject": True})
        lane.send(build_packet(0))
        lane.recv(1)


def test_trigger_reports_the_packet_that_it_dropped(start_network):
    fabric, source, destination = start_network()
    receiver = destination.open_socket(VXLAN_PORT)
    lane = open_lane(source, destination)
    fabric.set_rule({"classes": ["tenant"], "skip_count": 1, "limit": 1},
                    {"drop": True, "notify": True})
    for sequence in range(3):
        lane.send(build_packet(sequence))
    assert [receive_sequence(receiver) for _ in range(2)] == [0, 2]
    assert fabric.run_command("remove_rule", id="rule")["packet_count"] == 1
    assert [(event["source"], event["destination"]) for event in fabric.events] == [("h0", "h1")]


@pytest.mark.parametrize("limit", [{"tap_queue_length": 100}, {"queue_limit_mib": 0.01}])
def test_overflow_accounts_for_every_lost_packet(start_network, limit):
    fabric, source, destination = start_network(paths=[{"delay_us": 200000}], **limit)
    receiver = destination.open_socket(VXLAN_PORT)
    lane = open_lane(source, destination)
    # IPv6 autoconfiguration packets would also overflow, and be counted.
    with source.enter():
        Path("/proc/sys/net/ipv6/conf/eth0/disable_ipv6").write_text("1")
    fabric.process.send_signal(signal.SIGSTOP)
    os.waitpid(fabric.process.pid, os.WUNTRACED)
    for sequence in range(1000):
        lane.send(build_packet(sequence))
    fabric.process.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + TIMEOUT_S
    while (counters := fabric.get_counters())["overflow"] + counters["delivered_packets"] != 1000:
        assert time.monotonic() < deadline, counters
        time.sleep(0.01)
    assert counters["overflow"] > 0
    for _ in range(counters["delivered_packets"]):
        receive_sequence(receiver)


def test_invalid_command_is_refused_and_the_connection_survives(start_network):
    fabric, _, _ = start_network()
    assert "parse error" in fabric.send_line("{")["error"]
    assert "no rule has" in fabric.send_line('{"command": "remove_rule", "id": "x"}')["error"]
    assert fabric.send_line('{"command": "get_counters"}\r')["ok"]


def test_idle_fabric_does_not_wake(start_network):
    fabric, *hosts = start_network()
    for host in hosts:
        with host.enter():
            Path("/proc/sys/net/ipv6/conf/eth0/disable_ipv6").write_text("1")

    def count_wakeups():
        tasks = Path(f"/proc/{fabric.process.pid}/task").iterdir()
        return sum(int((task / "schedstat").read_text().split()[2]) for task in tasks)

    initial_count = count_wakeups()
    time.sleep(1)
    assert count_wakeups() - initial_count < 20


def test_signal_writes_the_outputs(start_network, tmp_path):
    fabric, source, destination = start_network(pcap_file=str(tmp_path / "wire.pcap"))
    receiver = destination.open_socket(VXLAN_PORT)
    open_lane(source, destination).send(build_packet(0))
    receive_sequence(receiver)
    fabric.process.terminate()
    assert fabric.process.wait(TIMEOUT_S) == 0
    summary = json.loads((fabric.directory / "summary.json").read_text())
    assert summary["counters"]["frames_by_format"]["vxlan"] == 1
    assert len(list(fabric.directory.glob("wire-*.record"))) == 2
    dissection = subprocess.check_output(
        ["tshark", "-r", tmp_path / "wire.pcap", "-Y", "vxlan", "-T", "fields", "-e", "vxlan.vni"])
    assert dissection == b"7\n"
