"""Rollouts in waves, and their health gates."""
import time

import pytest
from harness import wait_until
from mock_host import VXLAN, open_channel
from schema import operator_api_pb2 as api

START = ["rollout", "start", "--skip-preflight"]


def get_rollout(cluster):
    return cluster.get_status()["rollout"]


def wait_for_state(cluster, state):
    wait_until(lambda: get_rollout(cluster)["state"] == state)
    return get_rollout(cluster)


def get_started_waves(cluster):
    return [event["detail"] for event in cluster.read_json("audit")["events"]
            if event["action"] == "start-wave"]


def test_canary_racks_and_fleet_stages_each_bake(cluster):
    start_time = time.monotonic()
    cluster.run_ctl(*START, "--to", "contracted", "--canary-hosts", "h3", "--by-rack", "--bake",
                    "500ms", "--wait")
    assert time.monotonic() - start_time >= 5 * 0.5
    assert get_started_waves(cluster) == [
        "wave 1 of 5 (canary) to stage switched", "wave 2 of 5 (rack r1) to stage switched",
        "wave 3 of 5 (rack r2) to stage switched", "wave 4 of 5 (all hosts) to stage committed",
        "wave 5 of 5 (all hosts) to stage contracted"]
    assert set(cluster.get_stages().values()) == {"contracted"}


def test_pause_holds_the_next_wave_and_the_plan_survives_restarts(cluster):
    cluster.hosts["h1"].update(confirms=False)
    cluster.run_ctl(*START, "--percent", "50,100", "--bake", "0s")
    cluster.run_ctl("rollout", "pause")
    assert "is paused" in cluster.run_ctl("stage", "switched", "--all", status=3)
    assert "is paused" in cluster.run_ctl(*START, status=3)
    for controller in cluster.controllers:
        controller.kill()
        controller.start()
    cluster.hosts["h1"].update(confirms=True)
    cluster.run_ctl("wait")
    time.sleep(0.5)
    assert list(cluster.get_stages().values()) == ["switched", "legacy", "legacy", "legacy"]
    cluster.run_ctl("rollout", "resume", "--wait")
    assert set(cluster.get_stages().values()) == {"switched"}
    assert len(get_started_waves(cluster)) == 3


def test_abort_returns_to_the_earlier_targets(cluster):
    cluster.run_ctl("stage", "expanded", "--hosts", "h2", "--wait")
    cluster.run_ctl(*START, "--canary", 3, "--bake", "1h")
    cluster.run_ctl("wait")
    assert list(cluster.get_stages().values()) == ["switched"] * 3 + ["legacy"]
    cluster.run_ctl("rollout", "abort", "--wait")
    assert list(cluster.get_stages().values()) == ["legacy", "expanded", "legacy", "legacy"]
    assert "is aborted" in cluster.run_ctl("rollout", "resume", status=3)


def report_baseline(cluster, host):
    host.send_telemetry(drop_format_mismatch=5, too_big=100000)
    for index in range(len(cluster.controllers)):
        wait_until(lambda: 'reason="format_mismatch"} 5' in cluster.fetch_page("/metrics", index))


@pytest.mark.parametrize("telemetry, expected", [
    ({"drop_format_mismatch": 6}, "format mismatches: 1, above the limit of 0, on 1 host (h2)"),
    ({"too_big": 200000}, "too-big signals"),
    ({"peers": [{"address": 1, "is_fallback": True}]}, "fallbacks to VXLAN: 1"),
])
def test_failed_gate_pauses(cluster, telemetry, expected):
    report_baseline(cluster, cluster.hosts["h2"])
    cluster.run_ctl(*START, "--bake", "10s")
    wait_until(lambda: get_rollout(cluster)["baked_ms"] > 0)
    cluster.hosts["h2"].send_telemetry(**telemetry)
    assert expected in wait_for_state(cluster, "paused")["reason"]
    baked_ms = get_rollout(cluster)["baked_ms"]
    cluster.run_ctl("rollout", "resume", "--max-fallbacks", 1, "--max-too-big-rate", 1000000)
    wait_until(lambda: get_rollout(cluster)["baked_ms"] > baked_ms)


def test_lost_host_rolls_back_when_asked(cluster):
    cluster.run_ctl(*START, "--bake", "1h", "--on-failure", "rollback")
    cluster.run_ctl("wait")
    assert cluster.hosts["h1"].stage == "switched"
    cluster.hosts["h4"].stop()
    assert "lost hosts: 1" in wait_for_state(cluster, "aborted")["reason"]
    wait_until(lambda: cluster.hosts["h1"].stage == "legacy")


def test_pause_keeps_the_confirmation_of_an_absent_host(cluster):
    cluster.run_ctl(*START, "--canary-hosts", "h1", "--bake", "1h", "--max-lost-hosts", 1)
    cluster.run_ctl("wait")
    cluster.hosts["h1"].stop()
    cluster.run_ctl("rollout", "pause")
    status = cluster.get_status()["hosts"][0]
    assert status["is_confirmed"]
    assert status["epoch"] == status["confirmed_epoch"] == cluster.hosts["h1"].assignment.epoch
    cluster.run_ctl("rollout", "resume")
    cluster.hosts["h1"].start()
    wait_until(lambda: cluster.hosts["h1"].endpoint)
    cluster.run_ctl("wait")
    assert get_rollout(cluster)["state"] == "running"


@pytest.mark.parametrize("active_formats, expected_state", [(0, "paused"), (VXLAN, "running")])
def test_outage_of_a_pair_lasts_until_it_sends_frames(make_cluster, active_formats,
                                                      expected_state):
    def report_peer(**fields):
        cluster.hosts["h1"].send_telemetry(peers=[{"address": cluster.hosts["h2"].address,
                                                   **fields}])
        is_unreachable = fields.get("is_unreachable", False)
        wait_until(lambda: bool(cluster.get_status()["path_findings"]) == is_unreachable)
        time.sleep(1)

    cluster = make_cluster(controller_count=1).start_fleet(2)
    cluster.run_ctl(*START, "--bake", "1h")
    wait_until(lambda: cluster.hosts["h1"].stage == "switched")
    report_peer(is_unreachable=True)
    report_peer(active_formats=active_formats)
    time.sleep(10)
    assert get_rollout(cluster)["state"] == "running"
    report_peer(is_unreachable=True)
    report_peer(active_formats=active_formats)
    wait_for_state(cluster, expected_state)


@pytest.mark.parametrize("stage", ["committed", "contracted"])
def test_stopped_hosts_become_unmanaged_during_a_rollback(cluster, stage):
    cluster.run_ctl("stage", stage, "--all", "--wait")
    for name in ("h3", "h4"):
        cluster.hosts[name].stop()
        # The mock would otherwise count as still in its stage.
        cluster.hosts[name].status.ClearField("confirmed_assignment")
    wait_until(lambda: len(cluster.get_status()["absent_hosts"]) == 2)
    assert "above stage switched" in cluster.run_ctl("host", "unmanage", "h4", "--force", status=3)
    cluster.run_ctl("rollback", "switched", "--force")
    cluster.run_ctl("host", "unmanage", "h4", status=3)
    for name in ("h3", "h4"):
        cluster.run_ctl("host", "unmanage", name, "--force")
    cluster.run_ctl("wait")
    assert cluster.hosts["h1"].stage == cluster.hosts["h2"].stage == "switched"
    host = cluster.hosts["h4"].start()
    wait_until(lambda: host.stage == "legacy")
    assert "detect-restore" not in cluster.get_audit_actions()


def test_failure_that_is_reported_after_the_bake_time_stops_the_next_wave(cluster):
    report_baseline(cluster, cluster.hosts["h2"])
    cluster.run_ctl("rollout", "start", "--canary", 1, "--bake", "20s", "--skip-preflight")
    wait_until(lambda: cluster.get_status()["rollout"]["baked_ms"] >= 19000)
    # The bake time ends within 1 s, and a host reports once a second.
    time.sleep(2)
    cluster.hosts["h2"].send_telemetry(peers=[{"address": 1, "is_fallback": True}])
    wait_until(lambda: cluster.get_status()["rollout"]["state"] == "paused")
    assert cluster.get_status()["rollout"]["wave_number"] == 1


def lower_target_for_hand_back(cluster, name):
    """Sends the request of `overlay-adopt hand-back`."""
    request = api.ChangeRequest(request_id=time.monotonic_ns(), set_stage={
        "selector": {"hosts": [name]}, "is_for_hand_back": True})
    with open_channel(cluster.controllers[0].endpoint, cluster.credentials / "operator") as channel:
        channel.unary_unary("/overlay.schema.v1.OperatorApi/MakeChange")(
            request.SerializeToString(), wait_for_ready=True, timeout=60)
    cluster.run_ctl("wait")
    assert cluster.hosts[name].stage == "legacy"


@pytest.mark.parametrize("commands", [["host unmanage h1", "host manage h1"], ["rollout resume"]])
def test_host_rejoins_its_wave_after_a_hand_back(make_cluster, commands):
    cluster = make_cluster().start_fleet(3)
    cluster.run_ctl(*START, "--canary-hosts", "h1,h2", "--bake", "1h")
    cluster.run_ctl("wait")
    lower_target_for_hand_back(cluster, "h1")
    for command in commands:
        cluster.run_ctl(*command.split())
    cluster.run_ctl("wait")
    assert cluster.get_stages() == {"h1": "switched", "h2": "switched", "h3": "legacy"}
    assert get_rollout(cluster)["state"] == "running"


def test_only_canary_rejoins_its_paused_wave_after_a_hand_back(make_cluster):
    cluster = make_cluster().start_fleet(2)
    cluster.run_ctl(*START, "--canary-hosts", "h1", "--bake", "1h")
    cluster.run_ctl("wait")
    lower_target_for_hand_back(cluster, "h1")
    cluster.run_ctl("host", "unmanage", "h1")
    assert get_rollout(cluster)["state"] == "paused"
    cluster.run_ctl("host", "manage", "h1")
    cluster.run_ctl("rollout", "resume")
    cluster.run_ctl("wait")
    assert cluster.get_stages() == {"h1": "switched", "h2": "legacy"}
    assert get_rollout(cluster)["state"] == "running"


def test_eviction_of_the_last_canary_pauses(cluster):
    cluster.run_ctl(*START, "--canary-hosts", "h3,h4", "--bake", "1h", "--max-lost-hosts", 2)
    for name, state in [("h3", "running"), ("h4", "paused")]:
        cluster.hosts[name].stop()
        wait_until(lambda: name in cluster.get_status()["absent_hosts"])
        cluster.run_ctl("evict", name)
        assert get_rollout(cluster)["state"] == state
    assert "no managed host remains in wave 1" in get_rollout(cluster)["reason"]


def test_invalid_options_start_nothing(cluster):
    for options, expected in [("--percent 50,20", "must ascend"), ("--bake 5", "not a duration"),
                              ("--to legacy", "above legacy"), ("--canary-hosts h9", "'h9'")]:
        assert expected in cluster.run_ctl(*START, *options.split(), status=2)
    assert get_rollout(cluster)["state"] == "none"
