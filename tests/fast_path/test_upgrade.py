"""A host that release 0.4.0 has adopted. PREVIOUS_RELEASE names that release's programs."""

import os
from pathlib import Path

import pytest

from harness import DatagramStream, LinuxGuest, TcpStream
from path_checks import (adopt_host, assert_clean, assert_fast_path, create_adopted_pair,
                         sample_counters, serialize_links, set_stage)


# A virtual link passes aggregates and unfinished checksums, and a wire does not.
@pytest.mark.parametrize("offloads", ["tx on", "tx off gro on"])
def test_handover_from_the_previous_release(fleet, offloads):
    release = Path(os.environ["PREVIOUS_RELEASE"])
    hosts = first_host, second_host = fleet.create_hosts(2)
    first, second = LinuxGuest(first_host), LinuxGuest(second_host)
    fleet.apply_inventory(keys_by_vm={first: "tags = [7, 9]", second: "tags = [9]"})
    for host in hosts:
        host.run_shell(f"ethtool -K eth0 {offloads}")
        host.start_daemon(bin_directory=release)
        adopt_host(host, bin_directory=release)
    streams = [stream(*guests) for stream in (TcpStream, DatagramStream)
               for guests in ((first, second), (second, first))]
    set_stage(fleet, "switched")
    first_host.hand_over()
    # The two releases exchange frames for a while.
    sample_counters(first_host, ["sent", "received"])
    second_host.hand_over()
    for host in hosts:
        assert_fast_path(host, "geneve")
    assert_clean(*streams)


def test_handover_to_the_previous_release(fleet):
    sender, receiver = create_adopted_pair(fleet)
    serialize_links(sender, receiver)
    stream = DatagramStream(sender, receiver)
    assert_fast_path(sender.host, "vxlan", directions=["sent"])
    receiver.host.hand_over(bin_directory=Path(os.environ["PREVIOUS_RELEASE"]))
    sample_counters(sender.host, ["sent"])
    assert_clean(stream)
