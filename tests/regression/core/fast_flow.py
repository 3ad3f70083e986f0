"""Counts the frames that two outages cost one flow of 60,000 frames/s."""
import contextlib
import socket
import struct
import subprocess
import time

from harness import SO_RCVBUFFORCE, SetupError, UdpFrameStream, run_shell
from reply_delay import delay_replies

FRAME_RATE = 60000
BURST_SIZE = 60
OUTAGE_START_TIMES = (0.5, 1.2)
DURATION = 2
TAG = b"WNDW"
RULESET = """table ip underlay {
set unreachable { type ipv4_addr; flags timeout; }
chain filter { type filter hook forward priority 0; ip daddr @unreachable drop; }
}
"""


def test_outage(fleet, is_control, reply_delay=0):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    if reply_delay:
        delay_replies(reply_delay)
        stream = UdpFrameStream(source, destination)
        time.sleep(3)
        stream.finish_stream()
    sender, receiver = source.open_socket(0), destination.open_socket()
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    header = source.build_udp_frame(destination, 1000, TAG, 36)[:-4]
    run_shell("nft -f -", input_text=RULESET)
    element = f"{{ {destination.host.address} timeout {300 if is_control else 90}ms }}"
    start_times = list(OUTAGE_START_TIMES)
    sent_count, start_time = 0, time.monotonic()
    while (elapsed := time.monotonic() - start_time) < DURATION:
        if start_times and elapsed >= start_times[0]:
            del start_times[0]
            subprocess.Popen(["nft", f"add element ip underlay unreachable {element}"])
        for _ in range(BURST_SIZE):
            sender.send(header + struct.pack("!I", sent_count))
            sent_count += 1
        time.sleep(max(0, start_time + sent_count / FRAME_RATE - time.monotonic()))
    if sent_count < 0.9 * DURATION * FRAME_RATE:
        raise SetupError(f"the guest sent only {sent_count} frames in {DURATION} s")
    numbers = set()
    receiver.settimeout(2)
    with contextlib.suppress(TimeoutError):
        while True:
            if (frame := receiver.recv(2048))[42:46] == TAG:
                numbers.add(frame[46:50])
    lost_count = sent_count - len(numbers)
    resent_count = source.host.get_counters().get("resent", 0)
    if lost_count + resent_count == 0:
        raise SetupError("the outages dropped no frame")
    return lost_count != 0, f"{lost_count} of {sent_count} frames were lost, {resent_count} resent"
