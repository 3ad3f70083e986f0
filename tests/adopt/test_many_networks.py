"""A host's work follows what has changed, and not its number of networks."""

import contextlib
import json
import re
import signal

import pytest

from harness import wait_until
from many_networks import FIRST_VNI, ManyNetworks, format_mac

# These have more devices than overlayd verifies in one second.
NETWORK_COUNT = 16
# The calls by which overlayd reads a device. Each waits for the RTNL lock.
DEVICE_QUERY = re.compile(r"RTM_GETLINK|BPF_PROG_QUERY|TUNGETIFF|SIOCETHTOOL")


@pytest.fixture
def networks(fleet):
    instance = ManyNetworks(fleet, NETWORK_COUNT)
    instance.host.take_over()
    return instance


@contextlib.contextmanager
def trace_control_thread(host):
    """Yields a list that gets the thread's system calls, until two periodic checks after the end
    of the block."""
    path = host.directory / "trace"
    path.write_text("")
    tracer = host.start_process("strace", "strace", "-o", path, "-p", host.daemon.pid)

    def wait_for_checks(check_count):
        offset = len(path.read_text())
        wait_until(lambda: len(re.findall(r'openat\(.*state/adoption.json"',
                                          path.read_text()[offset:])) >= check_count,
                   "overlayd reads its adoption record")

    lines = []
    wait_for_checks(1)
    yield lines
    wait_for_checks(2)
    tracer.send_signal(signal.SIGINT)
    tracer.wait()
    lines += path.read_text().splitlines()


def test_control_thread_reads_only_the_devices_that_change(networks):
    host = networks.host

    def has_idle_period():
        with trace_control_thread(host) as lines:
            pass
        return not any(map(DEVICE_QUERY.search, lines))

    networks.add_vm(1, FIRST_VNI, host)
    wait_until(has_idle_period, "the control thread reads no device between two periodic checks")
    with trace_control_thread(host) as lines:
        networks.run_ip_batch([networks.create_port(1, FIRST_VNI)])
        networks.wait_for_frame(1, FIRST_VNI)
    names = {link["ifindex"]: link["ifname"] for link in json.loads(host.run_shell("ip -j link"))}
    queried_names = {names.get(int(ifindex)) for ifindex in
                     re.findall(r"BPF_PROG_QUERY.*?target_(?:fd|ifindex)=(\d+)", "\n".join(lines))}
    assert "vnet1" in queried_names
    assert not queried_names & {f"{kind}{vni}" for vni in networks.vnis[1:]
                                for kind in ("br", "vxlan", "vnet")}


def test_verification_reaches_every_network(networks):
    host = networks.host

    def count_static_entries():
        return len(re.findall(r"dev vnet\d+ sticky master br\d+ static",
                              host.run_shell("bridge fdb show")))

    assert count_static_entries() == NETWORK_COUNT
    # A forwarding entry's removal causes no link event.
    host.run_shell("\n".join(f"bridge fdb delete {format_mac(vni)} dev vnet{vni} master"
                             for vni in networks.vnis))
    wait_until(lambda: count_static_entries() == NETWORK_COUNT, "overlayd restores all entries")
