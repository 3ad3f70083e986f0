"""Preflight, trace, the audit log and metrics."""
import re
import subprocess

from control_environment import PROJECT_DIRECTORY
from harness import wait_until
from mock_host import VXLAN
from schema import host_api_pb2


def install_probe_answers(cluster, path_mtus):
    """`path_mtus` maps (source number, destination number) to the VXLAN and the Geneve MTU."""
    def answer_probe(source, command):
        return host_api_pb2.CommandResult(peers=[
            {"address": address,
             "paths": [{"lane": lane, "format": index, "path_mtu": mtu if lane == 1 else 1600}
                       for index, mtu in enumerate(path_mtus.get((source, address & 255),
                                                                 (1600, 1600)))
                       for lane in ([1] if mtu == 0 else [0, 1])]}
            for address in command.probe.peer_addresses])

    for host in cluster.hosts.values():
        host.answer_command = lambda command, source=host.address & 255: answer_probe(source,
                                                                                      command)


def get_pairs(report, name):
    return [(pair["source"], pair["destination"]) for pair in report[name]]


def test_preflight_of_a_healthy_fleet_lets_the_rollout_start(cluster):
    install_probe_answers(cluster, {})
    report = cluster.read_json("rollout", "plan", "--max-peers", 2)
    assert (report["is_ready"], report["probed_pair_count"], report["pair_count"]) == (True, 8, 12)
    assert [wave["host_count"] for wave in report["waves"]] == [1, 1, 2]
    assert cluster.get_status()["target"] == "legacy"
    cluster.run_ctl("rollout", "start", "--bake", "0s", "--wait")
    wait_until(lambda: "/command/" not in (keys := cluster.run_etcdctl(
        "get", "--prefix", "--keys-only", "/overlay/replica/")) and "/result/" not in keys)


def test_preflight_names_blocked_pairs_and_old_builds(make_cluster):
    cluster = make_cluster().start_fleet(5)
    cluster.hosts["h4"].stop()
    cluster.hosts["h4"].start(VXLAN)
    cluster.hosts["h5"].stop()
    wait_until(lambda: [(host["is_connected"], len(host["formats"]))
                        for host in cluster.get_status()["hosts"][3:]] == [(True, 1), (False, 2)])
    install_probe_answers(cluster, {(1, 2): (1600, 0), (2, 3): (0, 0), (1, 4): (1600, 0)})
    report = cluster.read_json("rollout", "plan", status=3)
    assert get_pairs(report, "blocked_pairs") == [("h1", "h2")]
    assert get_pairs(report, "unreachable_pairs") == [("h2", "h3")]
    assert report["hosts_without_geneve"] == ["h4"]
    assert [host["host"] for host in report["unprobed_hosts"]] == ["h5"]
    assert "is blocked (1):\n  h1 -> h2" in cluster.run_ctl("rollout", "start", status=3)
    assert cluster.get_status()["rollout"]["state"] == "none"


def test_preflight_repeats_a_probe_that_went_unanswered(cluster):
    path_mtus = {(1, 2): (1600, 0)}
    install_probe_answers(cluster, path_mtus)
    answer_probe = cluster.hosts["h1"].answer_command
    peer_counts = []

    def answer_and_unblock(command):
        peer_counts.append(len(command.probe.peer_addresses))
        result = answer_probe(command)
        path_mtus.clear()
        return result

    cluster.hosts["h1"].answer_command = answer_and_unblock
    assert cluster.read_json("rollout", "plan")["is_ready"]
    assert peer_counts == [3, 1]


def test_narrow_path_stops_the_rollout_for_acceptance(cluster):
    cluster.run_ctl("vm", "set-tags", "p1", 1, 2)
    install_probe_answers(cluster, {(1, 2): (1555, 1555), (1, 3): (1400, 1400)})
    report = cluster.read_json("rollout", "plan", status=3)
    assert get_pairs(report, "narrow_paths") == [("h1", "h2")]
    assert report["mtu_reductions"] == [{
        "network": "pair", "vm_count": 1, "vm": "p1", "current_mtu": 1500, "reduced_mtu": 1493,
        "path_mtu": 1555, "required_underlay_mtu": 1562, "is_avoided_by_omitting_tags": True}]
    assert "--accept-mtu-reduction" in cluster.run_ctl("rollout", "start", status=3)
    cluster.run_ctl("rollout", "start", "--accept-mtu-reduction")


def test_preflight_plans_no_wave_for_a_fleet_at_or_above_its_target(cluster):
    cluster.run_ctl("vm", "set-tags", "p1", 1, 2)
    path_mtus = {(1, 2): (1555, 1555)}
    install_probe_answers(cluster, path_mtus)
    cluster.run_ctl("stage", "switched", "--hosts", "h1,h2,h3", "--wait")
    assert cluster.read_json("rollout", "plan", status=3)["waves"]
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    for stage in ["switched", "contracted"]:
        report = cluster.read_json("rollout", "plan", "--to", stage)
        assert (report["waves"], report["probed_pair_count"]) == ([], 12)
    assert cluster.run_ctl("rollout", "plan").startswith("No wave is needed")
    path_mtus[2, 3] = (0, 0)
    report = cluster.read_json("rollout", "plan", status=3)
    assert get_pairs(report, "unreachable_pairs") == [("h2", "h3")]


def test_trace_reaches_a_host_on_another_replica(cluster):
    commands = []

    def answer_trace(command):
        commands.append(command.trace)
        return host_api_pb2.CommandResult(trace={
            "lane": 3, "outer_source_port": 61443, "is_allowed_by_policy": True,
            "peer": {"leases": [{"format": 1, "remaining_ms": 2500}],
                     "paths": [{"lane": 3, "format": 0, "path_mtu": 1400},
                               {"lane": 3, "format": 1, "path_mtu": 1600, "is_current": True}]}})

    cluster.run_ctl("vm", "set-tags", "v2", 7)
    cluster.hosts["h2"].answer_command = answer_trace
    other = [each for each in cluster.controllers if each.endpoint != cluster.hosts["h2"].endpoint]
    output = cluster.run_ctl("trace", "v2", "v3", controllers=other)
    for expected in ["h2 -> h3", "forwarded", "allow", "3 (outer source port 61443)",
                     "geneve: 2500 ms left", "1600 (inner IP MTU 1542)"]:
        assert expected in output
    assert commands[0].frame[:14].hex() == "020000000003" "020000000002" "0800"
    assert list(commands[0].frame[26:34]) == [10, 0, 0, 2, 10, 0, 0, 3]
    assert cluster.read_json("trace", "v2", "p1")["verdict"] == "different_networks"
    assert "'v9': not in the inventory" in cluster.run_ctl("trace", "v2", "v9", status=2)


def test_trace_from_an_unmanaged_host_gives_what_the_controller_knows(cluster):
    cluster.run_ctl("host", "add", "kernel", "--address", "192.0.2.99", "--unmanaged")
    cluster.run_ctl("network", "add", "shop", "--vni", 9, "--default", "deny", "--rule",
                    "allow:1:2")
    for tag, host in ((1, "kernel"), (2, "h2"), (3, "h3"), (4, "kernel")):
        cluster.run_ctl("vm", "add", f"tag{tag}", "--network", "shop", "--host", host,
                        "--mac", f"02:00:00:00:01:0{tag}", "--tags", tag)
    traces = [cluster.read_json("trace", "tag1", f"tag{tag}") for tag in (2, 3, 4)]
    assert [(trace["verdict"], trace["is_allowed_by_policy"]) for trace in traces] == [
        ("source_host_unmanaged", True), ("drop_policy", False), ("source_host_unmanaged", True)]


def test_trace_reports_denied_replies(cluster):
    cluster.hosts["h2"].answer_command = lambda command: host_api_pb2.CommandResult(
        trace={"is_allowed_by_policy": True})
    cluster.run_ctl("network", "add", "shop", "--vni", 9, "--default", "deny", "--rule",
                    "allow:1:2", "--rule", "allow:1:3", "--rule", "allow:3:1")
    for tag in (1, 2, 3):
        cluster.run_ctl("vm", "add", f"tag{tag}", "--network", "shop", "--host", f"h{tag + 1}",
                        "--mac", f"02:00:00:00:01:0{tag}", "--tags", tag)
    for destination, is_denied in [("tag2", True), ("tag3", False)]:
        assert cluster.read_json("trace", "tag1", destination)["are_replies_denied"] == is_denied
        assert ("no connection" in cluster.run_ctl("trace", "tag1", destination)) == is_denied


def test_trace_describes_the_path_to_which_a_lane_was_steered(cluster):
    cluster.hosts["h2"].answer_command = lambda command: host_api_pb2.CommandResult(trace={
        "lane": 3, "outer_source_port": 61440 + 16 + 5, "is_allowed_by_policy": True,
        "peer": {"paths": [{"lane": 3, "format": 0, "path_mtu": 1400, "is_current": True},
                           {"lane": 5, "format": 1, "path_mtu": 1600, "is_current": True}]}})
    trace = cluster.read_json("trace", "v2", "v3")
    assert (trace["lane"], trace["format"], trace["path_mtu"]) == (3, "geneve", 1600)


def test_audit_log_names_the_operator_and_each_decision(cluster):
    cluster.run_ctl("credentials", cluster.credentials, "--operator", "night-shift")
    cluster.run_ctl("stage", "expanded", "--hosts", "h1", "--wait", "--credentials",
                    cluster.credentials / "operators/night-shift")
    events = cluster.read_json("audit", "--limit", 1)["events"]
    assert [(event["actor"], event["detail"]) for event in events] == [
        ("night-shift", "target expanded for 1 host (h1)"),
        ("controller", "stage expanded to 1 host (h1) in epoch 5")]


def test_metrics_pass_promtool(cluster):
    cluster.hosts["h2"].send_telemetry(drop_policy=3, sent_vxlan=9, **{'bad"\nname': 1})
    wait_until(lambda: 'drops_total{host="h2",reason="policy"} 3' in cluster.fetch_page("/metrics"))
    text = cluster.fetch_page("/metrics")
    assert 'overlay_hosts{stage="legacy"} 4' in text
    assert 'overlay_host_events_total{host="h2",event="sent_vxlan"} 9' in text
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    rules = PROJECT_DIRECTORY / "docs/alerts.yml"
    subprocess.run(["promtool", "check", "rules", rules], check=True)
    subprocess.run(["promtool", "test", "rules",
                    PROJECT_DIRECTORY / "tests/control/alerts_test.yml"], check=True)
    for name in re.findall(r"overlay_\w+", rules.read_text()):
        assert f"# TYPE {name} " in text


def test_completion_offers_nested_commands_and_options(make_cluster):
    cluster = make_cluster(controller_count=0)
    script = cluster.run_ctl("--completion") + """
        COMP_WORDS=(overlayctl rollout start --ba); COMP_CWORD=3; _complete_overlayctl
        echo "${COMPREPLY[@]}" """
    assert subprocess.check_output(["bash", "-c", script], text=True) == "--bake\n"
