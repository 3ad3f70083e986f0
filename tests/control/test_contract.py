"""No host gives up a format while one of its pairs needs it, idle or not."""
import pytest
from harness import wait_until
from mock_host import GENEVE, VXLAN
from schema import host_api_pb2


def block_formats(cluster, sources, destinations, formats=GENEVE):
    for source in sources:
        cluster.hosts[source].blocked_formats = {
            cluster.hosts[name].address: formats for name in destinations}


def get_stage_set(cluster):
    return set(cluster.get_stages().values())


def test_idle_blocked_pair_holds_the_fleet_at_committed_until_the_block_is_lifted(cluster):
    block_formats(cluster, ["h1"], ["h4"])
    cluster.run_ctl("stage", "contracted", "--all")
    wait_until(lambda: cluster.get_blockers() == {"h4": "blocked_path"})
    output = cluster.run_ctl("stage", "contracted", "--all", "--wait", "--timeout", 2, status=4)
    assert "Geneve (UDP port 6081) is blocked from h1 to h4 (rack r2)" in output
    assert get_stage_set(cluster) == {"committed"}
    for controller in cluster.controllers:
        assert not cluster.get_status(controllers=[controller])["is_settled"]
    block_formats(cluster, ["h1"], [])
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {"contracted"}
    assert cluster.get_status()["is_settled"]


def test_host_without_vms_is_checked_when_it_joins_a_contracted_fleet(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    host = cluster.add_host(5)
    block_formats(cluster, ["h1", "h2", "h3", "h4"], ["h5"])
    host.start()
    cluster.run_ctl("host", "add", "h5", "--address", "192.0.2.5", "--wait")
    wait_until(lambda: cluster.get_blockers() == {"h5": "blocked_path"})
    assert host.stage == "committed"


def test_one_dead_lane_does_not_hold_the_fleet(cluster):
    host = cluster.hosts["h2"]

    def answer_without_first_lane(command):
        result = host.answer_probe(command)
        # An unanswered echo makes the controller probe the pair.
        if command.HasField("reachability"):
            result.reachability.answering_formats[cluster.hosts["h3"].address] = VXLAN
        for peer in result.peers:
            peer.paths[1].path_mtu = 0
        return result

    host.answer_command = answer_without_first_lane
    cluster.run_ctl("stage", "contracted", "--all", "--wait")


def test_host_that_cannot_probe_holds_the_fleet(cluster):
    cluster.run_ctl("stage", "committed", "--all", "--wait")
    cluster.hosts["h3"].stop()
    cluster.run_ctl("stage", "contracted", "--all")
    wait_until(lambda: cluster.get_blockers() == {"h3": "absent"})
    assert get_stage_set(cluster) == {"committed"}


def test_rollout_pauses_before_contracted_and_names_the_rack(cluster):
    block_formats(cluster, ["h1", "h2"], ["h3", "h4"])
    output = cluster.run_ctl("rollout", "start", "--skip-preflight", "--to", "contracted", "--bake",
                             "0s", "--wait", status=4)
    assert "is blocked toward rack r2" in output
    assert get_stage_set(cluster) == {"committed"}


def test_finalize_and_its_dry_run_check_every_pair_again(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    for formats, expected in [(GENEVE, "is blocked from h3 to h2"),
                              (GENEVE | VXLAN, "no format passes from h3 to h2")]:
        block_formats(cluster, ["h3"], ["h2"], formats)
        assert expected in cluster.run_ctl("finalize", "--dry-run", status=3)
        assert expected in cluster.run_ctl("finalize", status=3)

    # The probes pass, but a busy pair has fallen back.
    block_formats(cluster, ["h3"], ["h2"], VXLAN)
    cluster.hosts["h1"].send_telemetry(
        peers=[{"address": cluster.hosts["h2"].address, "is_fallback": True}])
    wait_until(lambda: "fell back to VXLAN" in cluster.run_ctl("status"))
    assert "from h1 to h2" in cluster.run_ctl("finalize", status=3)
    assert not cluster.get_status()["is_finalized"]
    cluster.hosts["h1"].send_telemetry()
    cluster.run_ctl("finalize", "--wait")
    assert cluster.get_status()["is_finalized"]
    assert "is finalized" in cluster.run_ctl("rollout", "plan", status=3)


def test_only_doubtful_pairs_are_probed_and_repeated(cluster):
    def record_command(command, host):
        addresses = [*command.reachability.peer_addresses, *command.probe.peer_addresses]
        commands.append((host.name, command.WhichOneof("kind"), len(addresses)))
        return host.answer_probe(command)

    commands = []
    for host in cluster.hosts.values():
        host.answer_command = lambda command, host=host: record_command(command, host)
    block_formats(cluster, ["h1"], ["h4"])
    cluster.run_ctl("stage", "contracted", "--all")
    wait_until(lambda: commands.count(("h1", "reachability", 1)) > 1)
    assert sorted(commands[:4]) == [(name, "reachability", 0) for name in cluster.hosts]
    assert set(commands[4:]) == {(name, kind, 1) for name in ["h1", "h4"]
                                 for kind in ["reachability", "probe"]}


@pytest.mark.parametrize("command", [["rollback", "expanded"], ["rollback", "legacy"],
                                     ["stage", "legacy", "--all"]])
def test_rollback_leaves_a_pair_that_needs_the_new_format_at_switched(cluster, command):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    block_formats(cluster, ["h4"], ["h1"], VXLAN)
    cluster.run_ctl(*command)
    expected = {"h1": "switched", "h2": command[1], "h3": command[1], "h4": "switched"}
    wait_until(lambda: cluster.get_stages() == expected
               and cluster.get_blockers() == {"h1": "blocked_path"})
    output = cluster.run_ctl(*command, "--wait", "--timeout", 2, status=4)
    assert "VXLAN (UDP port 4789) is blocked from h4 to h1" in output
    assert cluster.get_stages() == expected
    block_formats(cluster, ["h4"], [])
    cluster.run_ctl("wait")
    assert get_stage_set(cluster) == {command[1]}


def test_rollback_of_one_host_checks_both_directions(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    block_formats(cluster, ["h2"], ["h3"], VXLAN)
    cluster.run_ctl("stage", "legacy", "--hosts", "h1", "--wait")
    cluster.run_ctl("stage", "legacy", "--hosts", "h3")
    wait_until(lambda: cluster.get_blockers() == {"h3": "blocked_path"})
    assert cluster.hosts["h3"].stage == "switched"


def test_rollback_passes_absent_hung_and_unreachable_hosts(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    cluster.hosts["h3"].stop()
    wait_until(lambda: cluster.get_status()["absent_hosts"] == ["h3"])
    cluster.hosts["h4"].is_hung = True
    block_formats(cluster, ["h1"], ["h2", "h3"], VXLAN | GENEVE)
    cluster.run_ctl("rollback", "legacy")
    wait_until(lambda: cluster.hosts["h1"].stage == cluster.hosts["h2"].stage == "legacy")
    wait_until(lambda: cluster.get_blockers().get("h3") == "absent")
    assert cluster.hosts["h4"].stage == "switched"


def test_rollback_stays_blocked_while_one_end_of_the_pair_is_absent(cluster):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    block_formats(cluster, ["h4"], ["h1"], VXLAN)
    cluster.hosts["h4"].stop()
    cluster.run_ctl("rollback", "legacy")
    wait_until(lambda: cluster.hosts["h2"].stage == cluster.hosts["h3"].stage == "legacy")
    cluster.hosts["h4"].start()
    wait_until(lambda: cluster.get_blockers() == {"h1": "blocked_path"})
    assert cluster.hosts["h1"].stage == cluster.hosts["h4"].stage == "switched"


def test_forced_rollback_skips_the_check_once_and_waits_while_frames_are_lost(cluster):
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    block_formats(cluster, ["h4"], ["h1"], VXLAN)
    cluster.run_ctl("rollback", "expanded", "--force", "--wait")
    assert get_stage_set(cluster) == {"expanded"}

    cluster.hosts["h4"].send_telemetry(peers=[{
        "address": cluster.hosts["h1"].address, "is_unreachable": True,
        "answering_formats": GENEVE}])
    wait_until(lambda: cluster.get_status()["path_findings"])
    for command in [["rollback", "expanded", "--wait"], ["stage", "expanded", "--all", "--wait"],
                    ["wait"]]:
        assert "h1 (blocked_path)" in cluster.run_ctl(*command, "--timeout", 1, status=4)
    cluster.hosts["h4"].send_telemetry()
    cluster.run_ctl("stage", "legacy", "--all")
    wait_until(lambda: cluster.get_blockers() == {"h1": "blocked_path"})
    assert cluster.hosts["h1"].stage == "expanded"


def test_large_fleet_is_checked_in_batches_that_survive_an_error(make_cluster):
    def record_command(command, host):
        commands.append((host.name, command.reachability.is_shared))
        if host.name == "h1" and len([name for name, _ in commands if name == "h1"]) == 1:
            return host_api_pb2.CommandResult(error="the host is not live yet")
        return host.answer_probe(command)

    commands = []
    cluster = make_cluster().start_fleet(132)
    for host in cluster.hosts.values():
        host.answer_command = lambda command, host=host: record_command(command, host)
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    names = sorted(cluster.hosts)
    assert sorted(name for name, _ in commands[:128]) == names[:128]
    assert sorted(name for name, _ in commands[128:]) == ["h1", *names[128:]]
    assert all(is_shared for _, is_shared in commands)

    # Only h96 asks h99, and both are in the last batch.
    block_formats(cluster, ["h96"], ["h99"])
    assert "is blocked from h96 to h99" in cluster.run_ctl("finalize", status=3)
