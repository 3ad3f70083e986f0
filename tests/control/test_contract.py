"""Neither `contracted` nor finalize is reached while a pair needs the old format, idle or not."""
from control_cluster import wait_until
from mock_host import GENEVE, VXLAN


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
        for peer in result.peers:
            peer.paths[1].path_mtu = 0
        return result

    # Release 0.2.0 runs only the full probe.
    update_count = len(host.updates)
    host.stop()
    host.capabilities = 0
    host.start()
    wait_until(lambda: len(host.updates) > update_count)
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
    wait_until(lambda: ("h1", "reachability", 1) in commands)
    assert sorted(commands[:4]) == [(name, "reachability", 3) for name in cluster.hosts]
    assert set(commands[4:]) == {("h1", "reachability", 1), ("h1", "probe", 1)}
