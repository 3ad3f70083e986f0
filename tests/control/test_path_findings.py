"""Status, metrics, trace, preflight and the health gates name where traffic fails."""
import pytest
from harness import wait_until
from mock_host import GENEVE, VXLAN
from schema import host_api_pb2

HEALTHY = {"active_formats": GENEVE}
FALLBACK = {"active_formats": VXLAN, "is_fallback": True}
UNREACHABLE = {"is_unreachable": True}
START = ["rollout", "start", "--skip-preflight", "--bake", "1h"]


def report_peers(cluster, select_report, sources=None):
    """`select_report(source, destination)` takes host numbers."""
    for name in sources or cluster.hosts:
        host = cluster.hosts[name]
        host.send_telemetry(peers=[
            {"address": peer.address, **select_report(host.address & 255, peer.address & 255)}
            for peer in cluster.hosts.values() if peer is not host])


def get_findings(document):
    return [(finding["symptom"], finding["scope"], finding["hosts"], finding["pair_count"])
            for finding in document["path_findings"]]


def test_failures_are_traced_to_their_common_end(make_cluster):
    cluster = make_cluster().start_fleet(8)
    old_format_blocked = {**UNREACHABLE, "answering_formats": GENEVE}
    for is_failing, report, expected in [
        (lambda source, destination: destination in (3, 4) and source not in (3, 4), FALLBACK,
         [("fallback", "to_rack", ["h3", "h4"], 12)]),
        (lambda source, destination: source in (5, 6) and destination not in (5, 6), FALLBACK,
         [("fallback", "from_rack", ["h5", "h6"], 12)]),
        (lambda source, destination: destination == 7, old_format_blocked,
         [("old_format_blocked", "to_host", ["h7"], 7)]),
        (lambda source, destination: source == 2, UNREACHABLE,
         [("unreachable", "from_host", ["h2"], 7)]),
        (lambda source, destination: (source, destination) in [(1, 8), (2, 8)], UNREACHABLE,
         [("unreachable", "pair", ["h8"], 1)] * 2),
        (lambda source, destination: False, None, []),
    ]:
        report_peers(cluster, lambda *pair: report if is_failing(*pair) else HEALTHY)
        wait_until(lambda: get_findings(cluster.get_status()) == expected)


def test_filter_around_half_of_a_rack_names_only_those_hosts(make_cluster):
    cluster = make_cluster().start_fleet(8)
    for index, host in enumerate(cluster.inventory["hosts"]):
        host["rack"] = f"r{index // 4}"
    cluster.run_ctl("apply", cluster.write_inventory(cluster.inventory))
    report_peers(cluster, lambda source, destination:
                 FALLBACK if (source > 6) != (destination > 6) else HEALTHY)
    wait_until(lambda: get_findings(cluster.get_status()) == [
        ("fallback", scope, [name], 6) for scope in ["to_host", "from_host"]
        for name in ["h7", "h8"]])


@pytest.mark.parametrize("switched_hosts, expected", [
    # The filtered rack is the first to switch, and only one of its hosts has reported so far.
    ([5], [("fallback", "from_rack", ["h5"], 6)]),
    ([5, 6], [("fallback", "from_rack", ["h5", "h6"], 12)]),
    ([1, 2, 5, 6], [("fallback", "from_rack", ["h5", "h6"], 12),
                    ("fallback", "to_rack", ["h5", "h6"], 4)]),
])
def test_rollout_by_rack_names_only_the_filtered_rack(make_cluster, switched_hosts, expected):
    def select_report(source, destination):
        if source not in switched_hosts:
            return {"active_formats": VXLAN}
        return FALLBACK if (source in (5, 6)) != (destination in (5, 6)) else HEALTHY

    cluster = make_cluster().start_fleet(8)
    report_peers(cluster, select_report)
    wait_until(lambda: get_findings(cluster.get_status()) == expected)


def test_filter_between_the_only_two_racks_names_both(cluster):
    report_peers(cluster, lambda _, destination: FALLBACK if destination > 2 else HEALTHY,
                 ["h1", "h2"])
    wait_until(lambda: "toward rack r2, 2 hosts (h3, h4), or from rack r1, 2 hosts (h1, h2), on 4"
               in cluster.run_ctl("status"))


def test_pause_names_the_filtered_rack_and_not_the_canary(make_cluster):
    cluster = make_cluster().start_fleet(6)
    cluster.run_ctl(*START)
    report_peers(cluster, lambda _, destination: FALLBACK if destination > 4 else HEALTHY, ["h1"])
    wait_until(lambda: cluster.get_status()["rollout"]["state"] == "paused")
    reason = cluster.get_status()["rollout"]["reason"]
    assert "Geneve (UDP port 6081) is blocked toward rack r3, 2 hosts (h5, h6)" in reason
    assert "h1" not in reason
    assert ('overlay_failing_pairs{symptom="fallback",scope="to_rack",rack="r3",host=""} 2'
            in cluster.fetch_page("/metrics"))


def test_lasting_loss_between_connected_hosts_pauses_and_warns(cluster):
    cluster.run_ctl(*START)
    report_peers(cluster, lambda _, destination: {**UNREACHABLE, "answering_formats": GENEVE}
                 if destination == 3 else {"active_formats": VXLAN})
    wait_until(lambda: cluster.get_status()["rollout"]["state"] == "paused")
    expected = "VXLAN (UDP port 4789) is blocked toward host h3 (rack r2), on 3 pairs"
    assert expected in cluster.get_status()["rollout"]["reason"]
    assert f"Paths that lose every frame (1):\n  {expected}" in cluster.run_ctl("status")
    assert 'overlay_host_unreachable_peers{host="h1"} 1' in cluster.fetch_page("/metrics")
    assert f"warning: {expected}" in cluster.run_ctl("rollback", "legacy", "--dry-run")


def test_down_host_is_named_at_the_last_stage(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.hosts["h2"].stop()
    wait_until(lambda: cluster.get_status()["absent_hosts"] == ["h2"])
    assert "down or cut off from the controllers (1):\n  h2" in cluster.run_ctl("status")


def test_bad_paths_are_listed_until_they_are_repaired(cluster):
    peer = {"address": cluster.hosts["h3"].address, "bad_paths": [
        {"source_port": 61443, "format": 1, "cause": "CAUSE_NARROW", "path_mtu": 1400},
        {"source_port": 61444, "format": 0, "cause": "CAUSE_DEAD"}]}
    expected = ["h2 -> h3, geneve from source port 61443: narrow, MTU 1400",
                "h2 -> h3, vxlan from source port 61444: dead"]
    host = cluster.hosts["h2"]
    host.send_telemetry(peers=[peer])
    wait_until(lambda: all(line in cluster.run_ctl("status") for line in expected))
    assert 'overlay_host_bad_paths{host="h2"} 2' in cluster.fetch_page("/metrics")
    host.answer_command = lambda _: host_api_pb2.CommandResult(
        trace={"outer_source_port": 61440, "peer": {**peer, **UNREACHABLE}})
    output = cluster.run_ctl("trace", "v2", "v3")
    assert all(line in output for line in expected)
    assert cluster.read_json("trace", "v2", "v3")["verdict"] == "unreachable"
    host.send_telemetry()
    wait_until(lambda: "Bad underlay paths" not in cluster.run_ctl("status"))


@pytest.mark.parametrize("formats, symptom", [(VXLAN, "old_format_blocked"),
                                              (GENEVE, "new_format_blocked")])
def test_preflight_names_a_filtered_rack_until_the_filter_is_lifted(cluster, formats, symptom):
    for name in ["h1", "h2"]:
        cluster.hosts[name].blocked_formats = {
            cluster.hosts[peer].address: formats for peer in ["h3", "h4"]}
    assert get_findings(cluster.read_json("rollout", "plan", status=3)) == [
        (symptom, "to_rack", ["h3", "h4"], 4)]
    for host in cluster.hosts.values():
        host.blocked_formats = {}
    assert cluster.read_json("rollout", "plan", "--max-peers", 0, "--lanes", 1)["is_ready"]


def test_preflight_takes_the_best_of_probes_that_each_lose_something(cluster):
    host = cluster.hosts["h1"]
    commands = []

    def answer_under_load(command):
        commands.append(command)
        result = host.answer_probe(command)
        if len(commands) == 1:
            return host_api_pb2.CommandResult(error="16 probes are in progress")
        # No single probe is complete, and the first one finds a lane narrow.
        for peer in result.peers:
            for path in peer.paths:
                if path.lane % 3 != len(commands) % 3:
                    path.path_mtu = 0
                elif len(commands) == 2:
                    path.path_mtu = 1300
        return result

    host.answer_command = answer_under_load
    report = cluster.read_json("rollout", "plan")
    assert (report["is_ready"], report["narrow_paths"], len(commands)) == (True, [], 4)


def test_ended_rollout_is_forgotten_once_the_targets_change(cluster):
    cluster.run_ctl("rollout", "start", "--bake", "0s", "--wait")
    cluster.run_ctl("stage", "switched", "--all")
    assert cluster.get_status()["rollout"]["state"] == "completed"
    cluster.hosts["h2"].update(confirms=False)
    cluster.run_ctl("rollback", "legacy")
    assert cluster.get_status()["rollout"]["state"] == "none"
    wait_until(lambda: cluster.get_blockers() == {"h2": "unconfirmed"})
    assert "stage legacy..switched" in cluster.run_ctl("status")
    metrics = cluster.fetch_page("/metrics")
    assert 'overlay_hosts{stage="legacy"} 3' in metrics
    assert 'overlay_hosts{stage="unconfirmed"} 1' in metrics

    cluster.run_ctl(*START)
    cluster.run_ctl("rollout", "abort")
    assert cluster.get_status()["rollout"]["state"] == "aborted"
    cluster.run_ctl("stage", "expanded", "--all")
    assert cluster.get_status()["rollout"]["state"] == "none"
