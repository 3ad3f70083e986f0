"""A VM's limits, counters and packet capture."""
import struct
import subprocess
import time
import urllib.request

from harness import BIN_DIRECTORY, wait_until
from scripted_fleet import TIMEOUT

BROADCAST_MAC = b"\xff" * 6


def get_port(host):
    return host.get_status()["ports"][0]


def start_capture(host, *arguments):
    """Returns once the file's header has been written, which is after the capture has begun."""
    process = subprocess.Popen(
        [BIN_DIRECTORY / "overlayd", "--config", host.config_path, "capture", *arguments],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    assert struct.unpack("=I16xI", process.stdout.read(24)) == (0xA1B23C4D, 1)
    return process


def parse_records(data):
    """Yields each frame's time in seconds, its size, and its captured bytes."""
    while data:
        seconds, _, captured_size, size = struct.unpack_from("=4I", data)
        yield seconds, size, data[16:16 + captured_size]
        data = data[16 + captured_size:]


def test_limits_drop_the_excess_and_the_counters_survive_a_handover(fleet):
    first, second = fleet.add_host('metrics_address = "127.0.0.1:7490"'), fleet.add_host()
    fleet.controller.tables.vms[0].rate_limit_mbit = 1
    fleet.controller.tables.vms[0].broadcast_limit_fps = 1
    fleet.controller.assign_stage("switched")
    for host in (first, second):
        host.start_daemon()
    source, destination = first.open_guest(), second.open_guest()
    start_time = time.monotonic()
    for number in range(100):
        source.send_frame(BROADCAST_MAC, number)
    for number in range(500):
        source.send_frame(destination.mac, number, 1000)
    wait_until(lambda: get_port(first)["sent_frames"] >= 600)
    elapsed = time.monotonic() - start_time

    port = get_port(first)
    assert (port["sent_frames"], port["sent_bytes"]) == (600, 506_400)
    passed_count = 600 - port["limit_drops"]
    # The bursts are 16 broadcasts and 131,200 bytes, and each second adds 1 and 125,000.
    assert 16 + 130 <= passed_count <= 16 + 131 + 126 * elapsed
    wait_until(lambda: get_port(second)["received_frames"] == passed_count)
    first.hand_over()
    assert get_port(first) == port
    with urllib.request.urlopen("http://127.0.0.1:7490/metrics", timeout=TIMEOUT) as response:
        assert (f'overlayd_vm_limit_drops_total{{vm="vm-1",vni="7"}} {port["limit_drops"]}\n'
                in response.read().decode())


def test_capture_has_both_directions_and_stops_at_its_count(fleet):
    first, second = fleet.start_pair(settings="workers = 2")
    source, destination = first.open_guest(), second.open_guest()
    capture = start_capture(first, "vm-1", "--count=2", "--snapshot-length=100")
    refused = first.run_subcommand("capture", "vm-1")
    assert refused.returncode != 0 and "another client captures vm 'vm-1'" in refused.stderr
    source.send_frame(destination.mac, 1, 1000)
    assert destination.receive_number(TIMEOUT) == 1
    for number in (2, 3):
        destination.send_frame(source.mac, number)
    output, errors = capture.communicate(timeout=TIMEOUT)
    assert (capture.returncode, errors[:17]) == (0, b"2 frames captured")
    records = list(parse_records(output))
    assert [(size, len(frame), frame[6:12], frame[17]) for _, size, frame in records] == [
        (1000, 100, source.mac, 1), (64, 64, destination.mac, 2)]
    assert abs(records[0][0] - time.time()) < 2 * TIMEOUT

    capture = start_capture(first, "vm-1", "--seconds=0.1")
    assert capture.communicate(timeout=TIMEOUT)[0] == b"" and capture.returncode == 0
    assert "vm 'vm-2' has no port on this host" in first.run_subcommand("capture", "vm-2").stderr
