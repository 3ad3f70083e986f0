#!/usr/bin/env python3
"""SZ4, P7: segments must not multiply the losses and delays of a falling MTU.

At a round trip of 20 ms, vm1 sends 10,000 jumbo datagrams without DF and as many small ones per
second. The underlay's MTU falls from 9,000 to 1,600 bytes. Another tenant sends small frames.
With --control, the datagrams have DF, so that none is repeated in segments."""
import threading
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario
from reply_delay import delay_replies

REPLY_DELAY = 0.02
MAX_BYSTANDER_DELAY_MS = 300
# With DF, the stream loses about 4,700.
MAX_LOST_COUNT = 9000


def test_falling_mtu(fleet, is_control):
    hosts = [fleet.add_next_host("underlay_mtu = 9000", mtu=9000) for _ in range(2)]
    source, destination = [fleet.add_vm(host) for host in hosts]
    bystanders = [fleet.add_vm(host, "other") for host in hosts]
    fleet.start_fleet("switched", has_loss_repair=True)
    delay_replies(REPLY_DELAY, mtu=9000)
    bystander_stream = UdpFrameStream(*bystanders, rate=200, flow_count=64)
    connection = source.open_socket(0)
    frames = [source.build_udp_frame(destination, 1000, b"", size, 0x4000 if is_control else 0)
              for size in (8800, 100)]

    def send_frames():
        start_time = time.monotonic()
        for index in range(4000):
            for frame in frames * 10:
                connection.send(frame)
            time.sleep(max(0, start_time + index / 1000 - time.monotonic()))

    sender = threading.Thread(target=send_frames)
    sender.start()
    time.sleep(2)
    fleet.underlay.set_rules("meta length > 1600 drop")
    sender.join()
    time.sleep(2)
    counts = bystander_stream.finish_stream()
    counters = hosts[0].get_counters()
    has_bug = counts["max_delay_ms"] > MAX_BYSTANDER_DELAY_MS or counts["lost"] != 0
    lost_count = sum(counters.get(name, 0) for name in ("too_big_late", "drop_hold_overflow"))
    has_bug |= lost_count > MAX_LOST_COUNT
    return has_bug, f"the other tenant has {counts}, h1 {counters}, h2 {hosts[1].get_counters()}"


run_scenario(test_falling_mtu, CoreFleet)
