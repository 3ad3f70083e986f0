"""Bad join tokens, a refused take-over, and a hand-back under traffic."""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness import LinuxGuest, TapGuest, TcpStream, wait_until
from harness.namespace import run_command
from scripted_cloud import wait_for_agents, wait_for_vm
from test_rollout import allow_joins, issue_token, list_owners, run_join, start_services


def create_joined_hosts(fleet, host_count):
    hosts = fleet.create_hosts(host_count)
    allow_joins(fleet)
    token = issue_token(fleet)
    for host in hosts:
        host.create_network(100)
        run_join(host, token)
        start_services(host)
    wait_for_agents(fleet)
    return hosts


def is_take_over_running():
    """The test's PID namespace has no other fleet."""
    return run_command("pgrep", "-f", " take-over ", check=False).returncode == 0


def test_mistyped_token_admits_no_host(fleet):
    (host,) = fleet.create_hosts(1)
    host.create_network(100)
    allow_joins(fleet)
    token = issue_token(fleet)
    for text in ("", token[1:], token[:-1], token[:-4], token + "A", token + token, token.lower()):
        result = run_join(host, text, check=False)
        assert result.returncode == 2 and "not the whole output" in result.stderr
    assert not fleet.get_status()["hosts"]
    run_join(host, "-", input_text=f" {token}\r\n")
    refusal = run_join(host, token, name="other", directory_name="other", check=False)
    assert "belongs to host 'h1'" in refusal.stderr
    assert [entry["name"] for entry in fleet.get_status()["hosts"]] == ["h1"]


def test_rollout_continues_without_a_refused_host_and_hands_back(fleet, recorder):
    hosts = create_joined_hosts(fleet, 3)
    guests = [recorder.add_guest(TapGuest(host, vni)) for host in hosts for vni in (100, 200)]
    stream = TcpStream(LinuxGuest(hosts[0]), LinuxGuest(hosts[2]))
    recorder.wait_for_connectivity()
    first_round = recorder.round_number
    hosts[1].run_shell("ip address add 10.9.9.9/24 dev br100")
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--percent=50,100", "--skip-preflight")
    wait_until(lambda: any(entry["host"] == "h2" and "10.9.9.9" in entry["detail"]
                           for entry in fleet.get_status()["blockers"]), "status names h2")
    fleet.run_overlayctl("host", "set", "h2", "--exempt=true")
    wait_until(lambda: fleet.get_status()["rollout"]["state"] == "completed", "the waves end", 60)
    assert list_owners(fleet) == ["overlayd", "kernel", "overlayd"]
    recorder.add_guest(TapGuest(hosts[2], 200))
    fleet.run_overlayctl("rollback", "--hand-back")
    assert list_owners(fleet) == ["kernel"] * 3
    recorder.wait_for_connectivity()
    assert not recorder.list_lost_rounds(guests, first_round)
    assert stream.finish_stream().is_clean
    recorder.assert_isolation()


def test_hand_back_includes_a_host_whose_take_over_is_running(fleet):
    (host,) = create_joined_hosts(fleet, 1)
    # The take-over waits for an answer from overlayd.
    host.daemon.send_signal(signal.SIGSTOP)
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--skip-preflight")
    wait_until(is_take_over_running, "the agent runs take-over")
    with ThreadPoolExecutor() as executor:
        rollback = executor.submit(fleet.run_overlayctl, "rollback", "--hand-back")
        wait_until(lambda: fleet.get_status()["rollout"]["state"] == "aborted", "the rollout ends")
        host.daemon.send_signal(signal.SIGCONT)
        rollback.result()
    wait_until(lambda: "take-over: " in host.get_log_path("agent").read_text(),
               "the agent logs the outcome of the take-over")
    assert host.get_owner() == "kernel"
    assert not fleet.get_status()["hosts"][0]["is_managed"]


def test_hand_back_succeeds_on_a_host_that_has_refused_its_take_over(fleet):
    (host,) = create_joined_hosts(fleet, 1)
    wait_for_vm(fleet, LinuxGuest(host).mac)
    host.run_shell("ip address add 10.9.9.9/24 dev br100")
    fleet.run_overlayctl("rollout", "start", "--bake=0s", "--skip-preflight")
    wait_until(lambda: any("10.9.9.9" in entry["detail"]
                           for entry in fleet.get_status()["blockers"]),
               "status names the obstacle")
    fleet.run_overlayctl("rollback", "--hand-back")
    assert host.get_owner() == "kernel"
