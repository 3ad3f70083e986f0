"""Unmanaged hosts in preflight, and exempt ones, which keep the old format for good."""
import grpc
from harness import wait_until
from mock_host import GENEVE, parse_address


def add_gateway(cluster, kind):
    cluster.run_ctl("host", "add", "gateway", "--address", "192.0.2.99", kind)
    cluster.run_ctl("vm", "add", "router", "--network", "pair", "--host", "gateway", "--mac",
                    "060000000001", "--wait")


def restart_host(cluster, name, formats):
    cluster.hosts[name].stop()
    return cluster.hosts[name].start(formats)


def test_unmanaged_host_fails_only_the_preflight_of_a_stage_that_it_blocks(cluster):
    add_gateway(cluster, "--unmanaged")
    report = cluster.read_json("rollout", "plan", "--to", "committed", status=3)
    assert report["hosts_without_geneve"] == ["gateway"]
    assert cluster.read_json("rollout", "plan")["unmanaged_hosts"] == ["gateway"]
    cluster.run_ctl("rollout", "start", "--bake", "0s", "--wait")


def test_fleet_finalizes_around_an_exempt_host(cluster):
    add_gateway(cluster, "--unmanaged")
    cluster.run_ctl("stage", "committed", "--all")
    wait_until(lambda: cluster.get_blockers() == {"gateway": "unmanaged"})
    assert "only an unmanaged host" in cluster.run_ctl(
        "host", "set", "h1", "--exempt", "true", status=2)
    cluster.run_ctl("host", "set", "gateway", "--exempt", "true", "--wait")
    assert cluster.hosts["h1"].hosts[parse_address("192.0.2.99")].exempt
    cluster.run_ctl("rollout", "start", "--to", "contracted", "--bake", "0s", "--wait")
    assert "must stay exempt" in cluster.run_ctl(
        "host", "set", "gateway", "--exempt", "false", status=3)
    cluster.run_ctl("finalize", "--wait")
    cluster.run_ctl("wait")
    status = cluster.get_status()
    assert (status["stage"], status["is_finalized"], status["blockers"]) == ("contracted", True, [])
    path = cluster.directory / "exported.toml"
    path.write_text(cluster.run_ctl("export"))
    assert not cluster.read_json("apply", path)["is_changed"]
    cluster.run_ctl("host", "add", "second", "--address", "192.0.2.98", "--exempt", "--wait")


def test_build_without_the_old_format_stays_out_of_the_exempt_networks(cluster):
    add_gateway(cluster, "--exempt")
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.run_ctl("finalize", "--wait")
    restart_host(cluster, "h3", GENEVE)
    wait_until(lambda: cluster.get_status()["hosts"][3]["formats"] == ["geneve"])
    for command in ["vm move p2 h3", "vm add x --network pair --host h3 --mac 060000000002",
                    "vm add x --network wide --host gateway --mac 060000000002"]:
        assert "host 'h3' cannot share a network with exempt host 'gateway'" in cluster.run_ctl(
            *command.split(), status=3)
    member = restart_host(cluster, "h1", GENEVE)
    wait_until(lambda: member.error and member.error[0] == grpc.StatusCode.FAILED_PRECONDITION)
    assert "lacks VXLAN" in member.error[1]
