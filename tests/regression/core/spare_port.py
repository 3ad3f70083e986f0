"""Outages of a busy pair whose spare source port is dead."""
import re
import time

from harness import SetupError, UdpFrameStream, run_shell

LANE_PORTS = range(61440, 61456)
OUTAGE_DURATION = 0.5
# Longer than the quarantine of 2 s, so that each outage begins with no port in quarantine.
RECOVERY_DURATION = 4


def find_spare_port(fleet):
    """Returns the source port that carries no tenant frame from h1."""
    fleet.underlay.set_rules(*(f"iif r1 udp dport 6081 @th,96,24 != 0xffffff udp sport {port} "
                               "counter" for port in LANE_PORTS))
    time.sleep(1)
    rules = run_shell("nft list table ip underlay")
    ports = re.findall(r"sport (\d+) .*counter packets 0 ", rules)
    if len(ports) != 1:
        raise SetupError(f"expected one unused source port, found {ports} in {rules}")
    return ports[0]


def run_outages(fleet, outage_count, is_spare_port_dead):
    """Returns the stream's counts, and the sender's count of control messages in the outages."""
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    stream = UdpFrameStream(source, destination, rate=2000, flow_count=128, burst_size=4)
    time.sleep(4)
    spare_port = find_spare_port(fleet)
    rules = [f"iif r1 udp sport {spare_port} drop"] if is_spare_port_dead else []
    initial_count = source.host.get_counters()["control_sent"]
    for _ in range(outage_count):
        fleet.underlay.set_rules("iif r1 oif r2 drop")
        time.sleep(OUTAGE_DURATION)
        fleet.underlay.set_rules(*rules)
        time.sleep(RECOVERY_DURATION)
    counts = stream.finish_stream()
    counters = source.host.get_counters()
    if not counters.get("resent"):
        raise SetupError("h1 sent no frame again")
    return counts, counters["control_sent"] - initial_count
