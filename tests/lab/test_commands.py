"""overlay-lab as a user runs it, on small fleets of real processes."""

import contextlib
import json
import os
import subprocess
import time
import uuid
from pathlib import Path

import psutil
import pytest

LAB = Path(os.environ["OVERLAY_BIN_DIRECTORY"]) / "overlay-lab"
TIMEOUT_S = 180
FLEET = "[fleet]\nhosts = 4\nvms = 12\nnetworks = 4\ncontrollers = 1\n[background]\nfps = 500\n"
GUESTS = '[[networks]]\nname = "linux"\nvni = 7\n' + "".join(
    f'[[vms]]\nname = "{name}"\nnetwork = "linux"\nhost = "{host}"\nguest = "namespace"\n'
    for name, host in (("a", "h0"), ("b", "h1")))
CUTOVER = """
[[timeline]]
on = { event = "format_switch", from = "h3" }
background = true
action = "kill"
hosts = "h0"
duration_s = 0.5
[[timeline]]
after_s = 1
action = "stage"
stage = "switched"
[[timeline]]
action = "move_vm"
vm = "vm1"
to = "h2"
[[timeline]]
after_s = 1
action = "settle"
[expect]
final_stage = "switched"
formats = ["vxlan", "geneve"]
"""


def write_scenario(directory, text):
    path = directory / "scenario.toml"
    path.write_text(text)
    return path


def run_lab(*arguments):
    return subprocess.run([LAB, *arguments], capture_output=True, text=True, timeout=TIMEOUT_S)


def run_scenario(directory, text):
    result = run_lab("run", write_scenario(directory, text), "--report", directory / "report.json")
    print(result.stdout, result.stderr)
    return result.returncode, json.loads((directory / "report.json").read_text())


@contextlib.contextmanager
def start_lab(directory, text):
    """Yields the process, and a function that runs a command against it."""
    name = uuid.uuid4().hex
    process = subprocess.Popen(
        [LAB, "up", write_scenario(directory, text), "--name", name, "--report",
         directory / "report.json"], stdout=subprocess.PIPE, text=True,
        env={**os.environ, "TMPDIR": str(directory)})
    try:
        assert any("The fleet is up" in line for line in process.stdout)
        yield process, lambda command, *arguments: run_lab(command, "--name", name, *arguments)
    finally:
        process.kill()
        process.wait()


def list_loop_devices(directory):
    return subprocess.run(["losetup", "--list"], capture_output=True, text=True,
                          check=True).stdout.count(f"{directory}/")


def test_fleet_that_is_up_serves_the_operator_and_guests(tmp_path):
    with start_lab(tmp_path, FLEET + GUESTS) as (process, run_command):
        assert run_command("do", 'action = "stage", stage = "switched"').returncode == 0
        assert json.loads(run_command("ctl", "status", "--json").stdout)["stage"] == "switched"
        address = json.loads(run_command("info").stdout)["vms"]["b"]["ip"]
        assert run_command("exec", "a", "ping", "-c2", "-i0.2", "-w20", address).returncode == 0
        refused = run_command("do", 'action = "kill", hosts = "h9"')
        assert refused.returncode == 1 and "within h0-h3" in refused.stderr
        failed = run_command("do", 'action = "sequence", steps = [{action = "add_vm", vm = "a"}]')
        assert failed.returncode == 1 and "add_vm: a is present" in failed.stderr
        assert run_command("down").returncode == 0
        assert process.wait(TIMEOUT_S) == 0
        assert "no lab named" in run_command("info").stderr


def test_killed_lab_leaves_nothing_behind(tmp_path):
    with start_lab(tmp_path, FLEET) as (process, _):
        children = psutil.Process(process.pid).children(recursive=True)
        assert len(children) >= 9 and list_loop_devices(tmp_path) > 0
    deadline = time.monotonic() + TIMEOUT_S
    while list_loop_devices(tmp_path) or any(is_alive(child) for child in children):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert [path.name for path in tmp_path.iterdir()] == ["scenario.toml"]


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


# The frames of the short outage are held or sent again.
@pytest.mark.parametrize("duration_s, violation",
                         [(1, "uncontained_delay"), (8, "unexplained_loss")])
def test_unrecorded_outage_is_a_violation(tmp_path, duration_s, violation):
    with start_lab(tmp_path, FLEET) as (process, run_command):
        run_command("exec", "h1", "tc", "qdisc", "add", "dev", "eth0", "root", "pfifo", "limit",
                    "0").check_returncode()
        time.sleep(duration_s)
        run_command("exec", "h1", "tc", "qdisc", "del", "dev", "eth0", "root").check_returncode()
        run_command("down")
        assert process.wait(TIMEOUT_S) == 1
    assert json.loads((tmp_path / "report.json").read_text())["violations"][violation] > 0


def test_unexpected_exit_of_a_host_fails_the_run(tmp_path):
    with start_lab(tmp_path, FLEET) as (process, _):
        children = psutil.Process(process.pid).children(recursive=True)
        next(child for child in children if child.name() == "overlayd").kill()
        assert process.wait(TIMEOUT_S) == 1
    report = json.loads((tmp_path / "report.json").read_text())
    assert "was terminated by SIGKILL" in report["failures"][0]


@pytest.mark.parametrize(("text", "failure"), [
    ('[expect]\nfinal_stage = "switched"\n', "the final stage is legacy, expected switched"),
    ('[[timeline]]\naction = "wait"\non = { event = "format_switch", timeout_s = 1 }\n',
     "no format_switch event within 1 s"),
])
def test_unmet_expectation_fails_the_run(tmp_path, text, failure):
    status, report = run_scenario(tmp_path, FLEET + text)
    assert (status, report["result"], report["failures"]) == (1, "failed", [failure])


def test_delay_above_the_limit_fails_the_run(tmp_path):
    status, report = run_scenario(tmp_path, FLEET + "[underlay]\npaths = [{ delay_us = 15_000 }]\n"
                                  "[expect]\nmax_fault_free_delay_ms = 10\n")
    assert (status, report["result"]) == (1, "failed")
    assert report["fault_free_delay_ms"] >= 15 and "expected at most 10" in report["failures"][0]


def test_invalid_scenario_exits_with_2(tmp_path):
    result = run_lab("run", write_scenario(tmp_path, "[fleet]\nhosts = 0\n"))
    assert result.returncode == 2 and "scenario.toml:2: fleet.hosts" in result.stderr


def test_completion_offers_the_options_of_a_command():
    script = run_lab("--completion").stdout + """
        COMP_WORDS=(overlay-lab run --mach) COMP_CWORD=2
        _overlay_lab overlay-lab --mach
        echo "${COMPREPLY[*]}"
    """
    result = subprocess.run(["bash", "-c", script], capture_output=True, text=True, check=True)
    assert result.stdout == "--machines --machine-index\n"


def test_two_machines_merge_into_one_report(tmp_path):
    """The machines are two network namespaces joined by a veth pair."""
    script = """
        set -e
        mount -t tmpfs tmpfs /run
        ip netns add second
        ip link add first up type veth peer name second netns second
        ip address add 192.0.2.1/24 dev first
        ip -n second address add 192.0.2.2/24 dev second
        ip -n second link set second up
        ip link set lo up
        ip -n second link set lo up
        ip netns exec second unshare --time --fork --monotonic 5000 "$@" --report second.json &
        "$@" --report first.json
        wait $!
    """
    subprocess.run(
        ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script,
         "sh", LAB, "run", write_scenario(tmp_path, FLEET + CUTOVER),
         "--machines", "192.0.2.1,192.0.2.2"], cwd=tmp_path, check=True, timeout=TIMEOUT_S)
    first, second = (json.loads((tmp_path / name).read_text())
                     for name in ("first.json", "second.json"))
    assert first == second
    assert [machine["hosts"] for machine in first["machines"]] == [2, 2]
    assert first["frames_delivered"] > 0 and set(first["violations"].values()) == {0}


# A managed sender stops sending to the paused host before its uplink overflows.
@pytest.mark.parametrize("sender_build, expected_hosts", [("stock", {"h1"}), ("overlayd", set())])
def test_receive_overflow_of_a_paused_host_is_recorded_and_voids_nothing(
        tmp_path, sender_build, expected_hosts):
    scenario = write_scenario(tmp_path, f"""
        timeline = [{{ action = "pause", hosts = "h1", duration_s = 3, after_s = 0.5 }}]
        hosts = [{{ select = "h0", build = "{sender_build}" }}]
        fleet = {{ hosts = 2, vms = 2, networks = 1, controllers = 1, uplink = "af-xdp" }}
        background = {{ fps = 4000 }}""")
    result = run_lab("run", scenario, "--output-directory", tmp_path / "output")
    assert result.returncode == 0, result.stdout
    records = map(json.loads, (tmp_path / "output" / "history.jsonl").read_text().splitlines())
    assert {record["host"] for record in records
            if record["type"] == "receive_overflow"} == expected_hosts
