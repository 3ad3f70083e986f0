"""A flow keeps its order and its frames while it changes between the kernel and overlayd."""

import contextlib
import os
import re
import signal
import struct
from pathlib import Path

from harness import FrameStream, LinuxGuest, TapGuest, TcpStream, run_command, wait_until
from packets import (
    Injector, MARKER, build_frame, build_ipv4, build_udp, build_vxlan_header, get_counters,
    read_frames, wait_for_fast_path,
)


class Flow:
    """Numbered frames from a guest of an unmanaged host. A reserved bit makes a packet a punt."""

    def __init__(self, injector, sender, receiver):
        self.injector, self.sender, self.receiver = injector, sender, receiver
        self.sent_count = 0
        self.numbers = []

    def build_packet(self, is_punted=False, **ip_fields):
        payload = MARKER + struct.pack("!I", self.sent_count)
        self.sent_count += 1
        frame = build_frame(self.receiver.mac, self.sender.mac, build_ipv4(build_udp(payload)))
        header = build_vxlan_header(self.sender.vni, 0x100 if is_punted else 0)
        return self.injector.build_packet(self.sender.host, header, frame, **ip_fields)

    def send_frame(self, **options):
        self.injector.send_packet(self.build_packet(**options))

    def read_numbers(self):
        self.numbers += [int.from_bytes(frame[-4:], "big") for frame in read_frames(self.receiver)]
        return self.numbers

    def wait_for_all_frames(self):
        wait_until(lambda: len(self.read_numbers()) >= self.sent_count, "all frames arrive")
        assert self.numbers == list(range(self.sent_count))

    def wait_for_fast_path(self):
        wait_for_fast_path(self.injector.host, self.receiver, self.send_frame)
        self.sent_count, self.numbers = 0, []


def create_flows(fleet, *vnis, worker_count=1):
    host, peer = fleet.create_hosts(2)
    host.write_config(f"workers = {worker_count}")
    guests = [(TapGuest(peer, vni), TapGuest(host, vni)) for vni in vnis]
    fleet.apply_inventory()
    fleet.adopt_hosts(host)
    flows = [Flow(Injector(host), sender, receiver) for sender, receiver in guests]
    for flow in flows:
        flow.wait_for_fast_path()
    return host, *flows


@contextlib.contextmanager
def pause_daemon(host):
    host.daemon.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, host.daemon.pid, os.WSTOPPED)
    try:
        yield
    finally:
        host.daemon.send_signal(signal.SIGCONT)


def test_frames_follow_a_punt_and_delay_no_other_tenant(fleet):
    host, flow, other_flow = create_flows(fleet, 100, 200, worker_count=2)
    with pause_daemon(host):
        flow.send_frame()
        flow.send_frame(is_punted=True)
        for _ in range(300):
            flow.send_frame()
            other_flow.send_frame()
        other_flow.wait_for_all_frames()
        assert flow.read_numbers() == [0]
    flow.wait_for_all_frames()
    # No count is left, so the very next frame needs no overlayd.
    count = get_counters(host)["kernel_delivered"]
    flow.send_frame()
    flow.wait_for_all_frames()
    assert get_counters(host)["kernel_delivered"] == count + 1


def test_punt_waits_for_an_earlier_packet_in_the_kernel(fleet):
    host, flow = create_flows(fleet, 100)
    # The first fragment is admitted, and stays in the IP stack until the second arrives.
    udp = flow.build_packet()[34:]
    fragments = [
        build_frame(
            flow.injector.mac,
            "02:00:00:00:00:fe",
            build_ipv4((17, data), flow.sender.host.address, host.address, 0, field, b"", False),
        )
        for data, field in ((udp[:64], 0x2000), (udp[64:], 64 // 8))
    ]
    held_count = get_counters(host)["held"]
    with pause_daemon(host):
        flow.injector.send_packet(fragments[0])
        flow.send_frame(is_punted=True)
    # The wait ends with the period, and the earlier frame is then too late.
    wait_until(lambda: flow.read_numbers() == [1], "the punted frame arrives")
    assert get_counters(host)["held"] == held_count + 1
    flow.injector.send_packet(fragments[1])
    wait_until(lambda: get_counters(host)["drop_overload"] == 1, "the late frame is dropped")
    assert flow.read_numbers() == [1]


def test_flow_returns_to_the_kernel_after_a_punt_is_dropped(fleet):
    host, flow = create_flows(fleet, 100)
    # The IP stack drops this packet after the classifier has counted it.
    packet = flow.build_packet(is_punted=True)
    flow.injector.send_packet(packet[:-1] + b"!")
    flow.wait_for_fast_path()


def test_frames_wait_behind_a_punt_while_overlayd_is_killed(fleet):
    host, flow, other_flow = create_flows(fleet, 100, 200, worker_count=2)
    host.stop_daemon(signal.SIGKILL)
    flow.send_frame()
    flow.send_frame(is_punted=True)
    for _ in range(300):
        flow.send_frame()
        other_flow.send_frame()
    other_flow.wait_for_all_frames()
    assert flow.read_numbers() == [0]
    host.start_daemon()
    flow.wait_for_all_frames()


def kill_device_keeper(host):
    for pid in run_command("ip", "netns", "pids", host.name).stdout.split():
        if Path(f"/proc/{pid}/comm").read_text() == "overlay-devices\n":
            os.kill(int(pid), signal.SIGKILL)
    wait_until(lambda: ":14789" not in host.run_shell("ss -uln"), "overlayd's socket is closed")


def test_frames_arrive_while_overlayd_is_killed_and_handed_over(fleet):
    host, flow = create_flows(fleet, 100)
    stream = FrameStream(flow.sender, flow.receiver, frames_per_second=2000)
    stream.wait_for_progress()
    host.stop_daemon(signal.SIGKILL)
    kill_device_keeper(host)
    # No socket is open, so this punt is lost. It must not take the pair's later frames with it.
    flow.send_frame(is_punted=True)
    stream.wait_for_progress()
    host.start_daemon()
    stream.wait_for_progress()
    host.hand_over()
    stream.wait_for_progress()
    report = stream.finish_stream()
    assert report.is_clean, report
    counters = get_counters(host)
    assert counters["kernel_delivered"] == counters["delivered"] > 0


def test_changes_of_the_tables_apply_to_the_kernel_at_once(fleet):
    host, flow = create_flows(fleet, 100)

    def check_drop(counter):
        revision = fleet.get_status()["revision"]
        wait_until(lambda: host.get_status()["applied_revision"] >= int(revision), "it is applied")
        count = get_counters(host)[counter]
        flow.send_frame()
        wait_until(lambda: get_counters(host)[counter] > count, f"{counter} rises")
        assert flow.read_numbers() == []

    def apply_inventory(network_keys, keys_by_vm):
        text = original.replace("vni = 100\n", f"vni = 100\n{network_keys}\n")
        for guest, keys in keys_by_vm.items():
            text = text.replace(f'name = "{guest.name}"\n', f'name = "{guest.name}"\n{keys}\n')
        fleet.inventory_path.write_text(text)
        fleet.run_overlayctl("apply", fleet.inventory_path)

    original = re.sub("# exported at.*", "", fleet.run_overlayctl("export").stdout)
    rules = 'rules = [{ source_tag = 1, destination_tag = 2, action = "deny" }]'
    apply_inventory('default = "deny"', {})
    check_drop("drop_policy")
    for sender_tag, receiver_tag in ((3, 2), (1, 3)):
        tags = {flow.sender: f"tags = [{sender_tag}]", flow.receiver: f"tags = [{receiver_tag}]"}
        apply_inventory(rules, tags)
        flow.wait_for_fast_path()
        apply_inventory(rules, {flow.sender: "tags = [1]", flow.receiver: "tags = [2]"})
        check_drop("drop_policy")
    apply_inventory("", {})
    flow.wait_for_fast_path()
    fleet.run_overlayctl("vm", "remove", flow.sender.name)
    check_drop("drop_unknown_source")


def test_bulk_tcp_returns_to_the_kernel_after_a_punt(fleet):
    host, peer = fleet.create_hosts(2)
    sender, receiver = LinuxGuest(peer), LinuxGuest(host)
    fleet.apply_inventory()
    fleet.adopt_hosts(host)
    stream = TcpStream(sender, receiver, bytes_per_second=1 << 40)
    flow = Flow(Injector(host), sender, receiver)

    def is_in_kernel():
        before = get_counters(host)
        count = stream.received_count + (8 << 20)
        wait_until(lambda: stream.received_count > count, "the stream makes progress")
        after = get_counters(host)
        changes = [after[name] - before[name] for name in ("kernel_delivered", "delivered")]
        return changes[0] == changes[1]

    for _ in range(3):
        wait_until(is_in_kernel, "the kernel delivers the whole stream")
        with pause_daemon(host):
            flow.send_frame(is_punted=True)
    wait_until(is_in_kernel, "the kernel delivers the whole stream")
    assert stream.finish_stream().is_clean
