"""A VM's limits, counters and packet capture."""
import time
import urllib.request

from daemon_fleet import TIMEOUT, wait_until

BROADCAST = type("Group", (), {"mac": b"\xff" * 6})


def get_port(host):
    return host.get_status()["ports"][0]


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
        source.send_number(BROADCAST, number)
    for number in range(500):
        source.send_number(destination, number, 1000)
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
