"""From a join token to `finalize`, with no operator's key on a host."""

import json
import os

from harness import Layout, LinuxGuest, TcpStream, wait_until
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import create_reporting_hosts, get_port_options, wait_for_agents, wait_for_vm

PROGRAM = BIN_DIRECTORY / "overlay-adopt"
# CloudStack's and OpenNebula's port.
LAYOUT = Layout(vxlan_options="dstport 8472 local {address}")


def issue_token(fleet, *options):
    return fleet.run_overlayctl("host", "token", *options).stdout.strip()


def allow_joins(fleet):
    fleet.run_overlayctl("credentials", fleet.directory / "credentials", "--allow-join")


def run_join(host, token, name=None, directory_name="joined", **options):
    config_path = host.directory / directory_name / "overlayd.toml"
    return host.run_command(PROGRAM, "join", token, f"--host={name or host.name}", "--no-start",
                            f"--config={config_path}", **options)


def start_services(host):
    """Does the work of systemd, with directories of the host's own."""
    host.config_path = host.directory / "joined" / "overlayd.toml"
    host.config_path.write_text(f'state_directory = "{host.state_directory}"\n'
                                f'runtime_directory = "{host.runtime_directory}"\n'
                                + host.config_path.read_text())
    assert "OVERLAY_CREDENTIALS" not in os.environ
    host.agent = host.start_process("agent", PROGRAM, "agent", f"--config={host.config_path}",
                                    *get_port_options(host))
    host.start_daemon()


def list_owners(fleet):
    return [host.get_owner() for host in fleet.hosts]


def test_rollout_adopts_joined_hosts_in_waves_and_hands_them_back(fleet):
    hosts = fleet.create_hosts(3, LAYOUT)
    guests = list(map(LinuxGuest, hosts))
    streams = [TcpStream(guests[index - 1], guests[index]) for index in range(3)]
    allow_joins(fleet)
    token = issue_token(fleet)
    for host in hosts:
        run_join(host, token)
        start_services(host)
    wait_for_agents(fleet)
    for guest in guests:
        wait_for_vm(fleet, guest.mac)

    for host in hosts[1:]:
        host.run_shell("ip address add 10.9.9.9/24 dev br100")
    plan = fleet.run_overlayctl("rollout", "plan", "--json", check=False)
    obstacles = {entry["host"]: entry["detail"]
                 for entry in json.loads(plan.stdout)["unadoptable_hosts"]}
    assert plan.returncode == 3 and list(obstacles) == ["h2", "h3"]
    assert all("10.9.9.9" in text for text in obstacles.values())
    assert fleet.run_overlayctl("rollout", "start", check=False).returncode == 3
    assert list_owners(fleet) == ["kernel"] * 3

    # A wave waits for a host that refuses, and goes on once the obstacle has gone.
    hosts[2].run_shell("ip address flush dev br100")
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--percent=50,100", "--skip-preflight")
    wait_until(lambda: any(entry["host"] == "h2" and "10.9.9.9" in entry["detail"]
                           for entry in fleet.get_status()["blockers"]), "status names h2")
    assert list_owners(fleet) == ["overlayd", "kernel", "kernel"]
    hosts[1].run_shell("ip address flush dev br100")
    wait_until(lambda: fleet.get_status()["rollout"]["state"] == "completed", "the waves end", 90)
    assert list_owners(fleet) == ["overlayd"] * 3 and fleet.get_status()["stage"] == "switched"

    fleet.run_overlayctl("rollback", "--hand-back")
    assert list_owners(fleet) == ["kernel"] * 3
    for stream in streams:
        stream.wait_for_progress()
    fleet.run_overlayctl("--timeout=100", "rollout", "start", "--to=contracted", "--bake=0s",
                         "--canary=3", "--wait")
    fleet.finalize_rollout()
    for stream in streams:
        stream.wait_for_progress()
        assert stream.finish_stream().is_clean


def test_token_admits_only_new_hosts_until_it_expires(fleet):
    first, second = fleet.create_hosts(2, LAYOUT)
    for host in (first, second):
        host.create_network(100)
    assert "--allow-join" in fleet.run_overlayctl("host", "token", check=False).stderr
    allow_joins(fleet)
    token, short_token = issue_token(fleet), issue_token(fleet, "--valid=1s")
    run_join(first, token)
    run_join(first, token)

    def get_refusal(host, token, **options):
        result = run_join(host, token, directory_name="other", check=False, **options)
        assert result.returncode in (2, 3)
        assert not (host.directory / "other" / "host" / "certificate.pem").exists()
        return result.stderr

    # The second attempt meets the record of the first.
    for _ in range(2):
        assert "already in the inventory" in get_refusal(first, token)
    assert "its address in the inventory" in get_refusal(second, token, name="h1")
    assert first.address in get_refusal(first, token, name="h3")
    assert "not the whole output" in get_refusal(second, token[:-20])
    named_token = issue_token(fleet, "--host=h1")
    assert "only host 'h1'" in get_refusal(second, named_token)
    wait_until(lambda: "expired" in get_refusal(first, short_token), "the token expires")
    run_join(first, named_token, directory_name="reinstalled")
    assert [host["name"] for host in fleet.get_status()["hosts"]] == ["h1"]


def test_host_credentials_change_nothing_before_an_operator_asks(fleet):
    adopted, unmanaged = create_reporting_hosts(fleet, 2, adopted_count=1)
    fleet.run_overlayctl("stage", "expanded", "--all", "--wait")

    def run_as_host(host, *arguments):
        return fleet.run_overlayctl(f"--credentials={host.credentials}", *arguments, check=False)

    for host, arguments in (
            (unmanaged, ["host", "manage", "h2"]),
            (unmanaged, ["host", "unmanage", "h1"]),
            (unmanaged, ["network", "add", "shop", "--vni=7"]),
            (unmanaged, ["host", "token"]),
            (unmanaged, ["export"]),
            (unmanaged, ["audit"]),
            (adopted, ["host", "unmanage", "h1"]),
            (adopted, ["stage", "legacy", "--hosts=h1"]),
            (adopted, ["rollback"])):
        result = run_as_host(host, *arguments)
        assert result.returncode == 3 and "certificate" in result.stderr, arguments


def test_revoked_token_admits_no_host(fleet):
    h1, h2 = fleet.create_hosts(2)
    for host in (h1, h2):
        host.create_network(100)
    allow_joins(fleet)
    token = issue_token(fleet)
    run_join(h1, token)
    fleet.run_overlayctl("host", "revoke-tokens")
    fleet.controller.kill()
    fleet.controller.wait()
    fleet.start_controller()
    refusal = run_join(h2, token, check=False)
    assert refusal.returncode != 0 and "has been revoked" in refusal.stderr
    assert [host["name"] for host in fleet.get_status()["hosts"]] == ["h1"]
    run_join(h2, issue_token(fleet))
    start_services(h1)
