"""DSCP in the outer header, on UDP sockets and through a qdisc that delays one class."""
import contextlib
import socket
import struct
import subprocess
import time

import pytest
from harness import wait_until

ETHER_TYPE_IPV4 = 0x0800
SCAVENGER, EXPEDITED, UNLISTED = 8, 46, 24
SETTINGS = f"dscp_classes = [{EXPEDITED}, {SCAVENGER}]"
FRAME_SIZE = 1000


def open_packet_socket(interface):
    packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    packet_socket.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    packet_socket.bind((interface, ETHER_TYPE_IPV4))
    return packet_socket


def read_frames(packet_socket, timeout=0.05):
    packet_socket.settimeout(timeout)
    with contextlib.suppress(TimeoutError):
        while True:
            yield packet_socket.recv(1 << 16)


class MarkedFlows:
    """One numbered UDP flow for each DSCP, all with the same addresses and ports."""

    def __init__(self, source, destination):
        self.link_header = struct.pack("!6s6sH", destination.mac.to_bytes(6, "big"),
                                       source.mac.to_bytes(6, "big"), ETHER_TYPE_IPV4)
        self.source_socket = open_packet_socket(source.interface)
        self.destination_socket = open_packet_socket(destination.interface)
        self.sent_count = 0
        self.arrivals = []

    def send_frames(self, count):
        for _ in range(count):
            for dscp in [SCAVENGER, EXPEDITED, UNLISTED]:
                packet = struct.pack("!BBHHHBBHIIHHHHI", 0x45, dscp << 2, FRAME_SIZE - 14, 0,
                                     0x4000, 64, socket.IPPROTO_UDP, 0, 0x0A000001, 0x0A000002,
                                     1000, 2000, FRAME_SIZE - 34, 0, self.sent_count)
                self.source_socket.send((self.link_header + packet).ljust(FRAME_SIZE, b"\0"))
            self.sent_count += 1
            time.sleep(0.001)

    def expect_all_in_order(self):
        def has_all_frames():
            self.arrivals += [(frame[15] >> 2, struct.unpack_from("!I", frame, 42)[0])
                              for frame in read_frames(self.destination_socket)]
            return len(self.arrivals) >= 3 * self.sent_count
        wait_until(has_all_frames)
        for expected_dscp in [SCAVENGER, EXPEDITED, UNLISTED]:
            assert [number for dscp, number in self.arrivals
                    if dscp == expected_dscp] == list(range(self.sent_count))


@pytest.fixture
def slow_scavenger_queue():
    """The loopback device sends 500 scavenger packets of VXLAN a second, and all others at once."""
    for command in ["qdisc add dev lo root handle 1: htb",
                    "class add dev lo parent 1: classid 1:1 htb rate 4mbit burst 2k",
                    "filter add dev lo parent 1: protocol ip u32 match ip dport 4789 0xffff "
                    f"match ip dsfield {SCAVENGER << 2} 0xfc flowid 1:1"]:
        subprocess.run(["tc", *command.split()], check=True)
    yield
    subprocess.run("tc qdisc delete dev lo root".split(), check=True)


def test_listed_values_reach_the_outer_header_on_source_ports_of_their_own(fleet):
    first, second = fleet.start_pair("legacy", SETTINGS)
    underlay_socket = open_packet_socket("lo")
    flows = MarkedFlows(first, second)
    flows.send_frames(20)
    flows.expect_all_in_order()
    port_dscps, inner_to_outer = {}, set()
    for frame in read_frames(underlay_socket):
        source_port, destination_port = struct.unpack_from("!HH", frame, 34)
        if frame[23] == socket.IPPROTO_UDP and destination_port == 4789:
            assert port_dscps.setdefault(source_port, frame[15] >> 2) == frame[15] >> 2
            if struct.unpack_from("!H", frame, 62)[0] == ETHER_TYPE_IPV4:
                inner_to_outer.add((frame[65] >> 2, frame[15] >> 2))
    assert inner_to_outer == {(SCAVENGER, SCAVENGER), (EXPEDITED, EXPEDITED), (UNLISTED, 0)}


def test_frames_in_a_slow_queue_keep_their_order_across_format_switches(fleet,
                                                                        slow_scavenger_queue):
    first, second = fleet.start_pair("expanded", SETTINGS)
    flows = MarkedFlows(first, second)
    for stage in ["switched", "expanded"] * 3:
        flows.send_frames(30)
        fleet.controller.assign_stage(stage)
        flows.send_frames(30)
        flows.expect_all_in_order()
        fleet.wait_until_confirmed()
    assert first.get_status()["counters"]["sent_geneve"] > 0
    # The qdisc acted on the outer header: later frames of other classes passed scavenger frames.
    assert any(flows.arrivals.index((EXPEDITED, number + 1))
               < flows.arrivals.index((SCAVENGER, number)) for number in range(59))


def test_other_classes_need_a_restart_which_keeps_the_order(fleet, slow_scavenger_queue):
    first, second = fleet.start_pair("legacy", SETTINGS)
    flows = MarkedFlows(first, second)
    # The new class gets the scavenger's source ports, and the scavenger the default class.
    first.config_path.write_text(
        first.config_path.read_text().replace(SETTINGS, f"dscp_classes = [{UNLISTED}]"))
    result = first.run_subcommand("--handover")
    assert (result.returncode, "cannot change dscp_classes" in result.stderr) == (4, True)

    flows.send_frames(1)
    flows.expect_all_in_order()
    # 25 frames a second leave a backlog of over a second in the qdisc.
    subprocess.run("tc class change dev lo classid 1:1 htb rate 200kbit burst 2k".split(),
                   check=True)
    flows.send_frames(30)
    first.process.kill()
    first.start_daemon()
    flows.send_frames(30)
    # The crash may have cost frames, so only the last ones are awaited.
    numbers = []
    wait_until(lambda: numbers.extend(
        struct.unpack_from("!I", frame, 42)[0] for frame in read_frames(flows.destination_socket)
        if frame[15] >> 2 == SCAVENGER) or flows.sent_count - 1 in numbers)
    numbers += [struct.unpack_from("!I", frame, 42)[0]
                for frame in read_frames(flows.destination_socket, timeout=1)]
    assert numbers == sorted(set(numbers))


@pytest.mark.parametrize("values, message", [
    ("[0]", "DSCP 0 is not from 1 to 63"), ("[64]", "DSCP 64 is not from 1 to 63"),
    ("[46, 46]", "DSCP 46 is in the class of DSCP 46"),
    ("[12, 10]", "DSCP 12 is in the class of DSCP 10"), ("[1, 2, 3, 4, 5, 6, 7]", "at most 6")])
def test_invalid_classes_are_named(fleet, values, message):
    result = fleet.add_host(f"dscp_classes = {values}").run_subcommand("check")
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr
