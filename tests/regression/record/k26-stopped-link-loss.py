#!/usr/bin/env -S python3 -B
"""K26: frames that are queued on an Ethernet uplink must survive a link that stops for 2 s.

h0 has a vhost-user uplink, whose driver is overlay-fabric. It sends to the unmanaged h1 while the
fabric is paused. With --control, the pause lasts 0.5 s.
"""

import signal
import sys
import time

from harness import run_isolated
from record_setup import Cluster
from recorded_traffic import Guest


def main():
    guests = [Guest("client", "red", 1, "h0"), Guest("web", "red", 2, "h1")]
    cluster = Cluster(2, {"red": "vni = 100"}, guests, replica_count=1)
    uplink_path = cluster.directory / "uplink.sock"
    cluster.host_settings["h0"] = (
        f'[uplink]\ntype = "vhost-user"\nsocket_paths = ["{uplink_path}"]')
    cluster.endpoint_keys["h0"] = {"vhost_user_socket": str(uplink_path)}
    traffic = cluster.start().traffic
    cluster.check_ctl("host", "unmanage", "h1", "--wait")
    time.sleep(6)
    traffic.add_flow("client", "web", frames_per_s=5000)
    time.sleep(1)
    for _ in range(3):
        cluster.underlay.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5 if "--control" in sys.argv else 2)
        cluster.underlay.process.send_signal(signal.SIGCONT)
        time.sleep(1)
    traffic.streams = []
    time.sleep(4)
    counters = cluster.get_host("h0").get_status()["counters"]
    sent_count, delivered_count = traffic.count_frames("client", "web")
    is_broken = delivered_count < sent_count
    print(f"{'FAILED' if is_broken else 'PASSED'}: {sent_count - delivered_count} of {sent_count} "
          f"frames were lost, and drop_link_timeout is {counters.get('drop_link_timeout')}")
    return int(is_broken)


run_isolated(main)
