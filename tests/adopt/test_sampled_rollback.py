"""A rollback that leaves idle pairs untested, with real hosts."""
from harness import FrameStream, TapGuest
from harness.namespace import wait_until

# One more than ask all their peers.
HOST_COUNT = 33


def test_untested_pair_without_vxlan_is_not_cut_off(fleet):
    hosts = fleet.create_hosts(HOST_COUNT)
    guests = [TapGuest(host) for host in hosts]
    fleet.apply_inventory()
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    # Each host's sample is every fourth peer, from its successor.
    pair = f"{{ {hosts[0].address}, {hosts[3].address} }}"
    fleet.underlay.add_fault(f"ip saddr {pair} ip daddr {pair} udp dport 4789")
    fleet.run_overlayctl("rollback", "legacy", "--wait")
    assert fleet.get_status()["highest_stage"] == "legacy"

    blocked, other = FrameStream(guests[0], guests[3]), FrameStream(guests[1], guests[2])
    blocked.wait_for_progress()
    wait_until(lambda: any(finding["summary"].endswith("fell back to Geneve")
                           for finding in fleet.get_status()["path_findings"]), "the finding")
    assert hosts[1].get_status()["open_formats"] == ["vxlan"]
    fleet.underlay.remove_faults()
    wait_until(lambda: not fleet.get_status()["path_findings"], "the pair has returned to VXLAN")
    hosts[3].hand_back()
    blocked.wait_for_progress()
    assert blocked.finish_stream().is_clean
    assert other.finish_stream().is_clean
