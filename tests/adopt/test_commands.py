"""overlay-adopt on a running unmanaged fleet. The lab's checkers account for every frame."""

import collections
import itertools
import json
import re
import signal
import tomllib

import pytest

from running_lab import BIN_DIRECTORY, start_lab, wait_until

PROGRAM = BIN_DIRECTORY / "overlay-adopt"
SCENARIO = """
[fleet]
hosts = 3
vms = 5
networks = 2
controllers = 1
build = "stock"
[underlay]
paths = [{ delay_us = 50 }, { delay_us = 500 }, { delay_us = 1500 }, { delay_us = 3500 }]
[background]
fps = 6000
flows_per_host = 1
kinds = { ipv4 = 80, ipv6 = 12, non_ip = 4, broadcast = 4 }
[expect]
max_excused_loss = 0
"""


@pytest.fixture
def lab(tmp_path):
    with start_lab(tmp_path, SCENARIO) as running_lab:
        yield running_lab


def build_command(lab, command, host="h0"):
    return [PROGRAM, command, "--host", host, "--json", "--runtime-directory",
            lab.info["hosts"][host]["runtime_directory"]]


def change_owner(lab, command, host="h0"):
    return json.loads(lab.run_command(host, *build_command(lab, command, host)).stdout)


def read_host_state(lab, host="h0"):
    """Returns whether it is managed, has the classifier, has its record and has a raised MTU."""
    hosts = json.loads(lab.run_overlayctl("status", "--json"))["hosts"]
    record = f"{lab.info['hosts'][host]['runtime_directory']}/adoption.json"
    output = lab.run_shell(host, f"{PROGRAM} status; ip link show type vxlan; cat {record} || :")
    return (next(entry["is_managed"] for entry in hosts if entry["name"] == host),
            "devices: eth0" in output, "uplinks" in output, "mtu 65535" in output)


STATE_AFTER = {"take-over": (True, True, True, True), "hand-back": (False, False, False, False)}
OPPOSITE = {"take-over": "hand-back", "hand-back": "take-over"}


def test_import_of_every_host_gives_the_fleets_inventory(lab):
    text = ""
    for host in lab.info["hosts"]:
        options = ["--merge", "/dev/stdin"] if text else []
        text = lab.run_command(host, PROGRAM, "import", "--host", host, *options,
                               input_text=text).stdout
    inventory = tomllib.loads(text)
    assert {host["name"]: host["address"] for host in inventory["host"]} == {
        name: host["address"] for name, host in lab.info["hosts"].items()}
    assert {(vm["host"], vm["interface"], vm["mac"], vm["network"]) for vm in inventory["vm"]} == {
        (vm["host"], vm["interface"], vm["mac"], f"vni-{vm['vni']}")
        for vm in lab.info["vms"].values()}


def test_the_agent_follows_the_controllers_inventory(lab):
    mac = "02:00:00:00:09:09"
    lab.run_overlayctl("vm", "add", "new", "--network", "n0", "--host", "h2", "--mac", mac)
    address = lab.info["hosts"]["h2"]["address"]
    wait_until(lambda: any(entry["mac"] == mac and entry.get("dst") == address for entry
                           in json.loads(lab.run_shell("h1", "bridge -json fdb"))), "it is added")
    lab.run_overlayctl("vm", "remove", "new")
    wait_until(lambda: mac not in lab.run_shell("h1", "bridge fdb"), "it is removed")
    lab.stop()


def test_commands_are_idempotent_and_refusals_change_nothing(lab):
    bridge = f"br{next(vm['vni'] for vm in lab.info['vms'].values() if vm['host'] == 'h0')}"
    lab.run_shell("h0", f"ip tuntap add unlisted mode tap; ip link set unlisted master {bridge}")
    refusal = lab.run_command("h0", *build_command(lab, "take-over"), check=False)
    assert refusal.returncode == 3 and "port unlisted" in refusal.stderr
    lab.run_shell("h0", "ip link delete unlisted")
    refusal = lab.run_command("h1", *build_command(lab, "take-over"), check=False)
    assert refusal.returncode == 3 and "no device of this machine" in refusal.stderr
    assert read_host_state(lab) == STATE_AFTER["hand-back"]

    for command in STATE_AFTER:
        assert [change_owner(lab, command)["is_changed"] for _ in range(2)] == [True, False]
        assert read_host_state(lab) == STATE_AFTER[command]

    lab.run_step(action="adopt", hosts="all")
    lab.run_step(action="stage", stage="switched")
    lab.run_step(action="hand_back", hosts="h0")
    lab.run_step(action="adopt", hosts="h0")
    lab.run_step(action="stage", stage="committed")
    assert lab.run_command("h0", *build_command(lab, "hand-back"), check=False).returncode == 3
    assert read_host_state(lab) == STATE_AFTER["take-over"]
    assert json.loads(lab.run_overlayctl("status", "--json"))["stage"] == "committed"
    lab.stop()


def test_hold_outlasts_the_slowest_path(tmp_path):
    with start_lab(tmp_path, SCENARIO.replace("delay_us = 3500", "delay_us = 30_000")) as lab:
        for command in STATE_AFTER:
            assert change_owner(lab, command)["hold_us"] >= 30_000
        lab.stop()


def test_take_over_refuses_an_uplink_on_which_no_peer_arrives(lab):
    lab.run_shell("h0", "ip link add unused up type veth")
    refusal = lab.run_command("h0", *build_command(lab, "take-over"), "--uplink=unused",
                              check=False)
    assert refusal.returncode == 3 and "pass --uplink eth0" in refusal.stderr
    assert read_host_state(lab) == STATE_AFTER["hand-back"]
    lab.stop()


def test_take_over_needs_no_firewall_rule_for_the_receive_port(lab):
    lab.run_shell("h0", """nft 'table ip host { chain input { type filter hook input priority 0;
                           iifname eth0 udp dport != 4789 drop; }; }'""")
    for command in STATE_AFTER:
        change_owner(lab, command)
    lab.stop()


def test_take_over_that_fails_before_the_owner_changes_removes_its_classifier(lab):
    lab.run_step(action="adopt", hosts="h1")
    # The echoes, which are the last check, leave from overlayd's source ports.
    lab.run_shell("h0", """nft 'table ip host { chain output { type filter hook output priority 0;
                           udp sport >= 61440 drop; }; }'""")
    refusal = lab.run_command("h0", "strace", "--trace=socket,bpf",
                              *build_command(lab, "take-over"), check=False)
    assert refusal.returncode == 3 and "does not answer this one" in refusal.stderr
    assert "BPF_PROG_ATTACH" in refusal.stderr
    assert read_host_state(lab) == STATE_AFTER["hand-back"]

    # A system call fails as well: the one that opens the first ICMP socket of that check.
    calls = [line for line in refusal.stderr.splitlines() if line.startswith("socket(")]
    first_attachment = refusal.stderr.index("BPF_PROG_ATTACH")
    earlier_count = ("\n" + refusal.stderr[:first_attachment]).count("\nsocket(")
    probe_number = next(number for number, call in enumerate(calls, 1)
                        if number > earlier_count and "IPPROTO_ICMP" in call)
    failure = lab.run_command("h0", "strace", "--trace=socket,bpf",
                              f"--inject=socket:error=EACCES:when={probe_number}",
                              *build_command(lab, "take-over"), check=False)
    assert failure.returncode == 1 and "Permission denied" in failure.stderr
    assert "BPF_PROG_ATTACH" in failure.stderr.partition("(INJECTED)")[0]
    assert read_host_state(lab) == STATE_AFTER["hand-back"]
    lab.stop()


def test_hand_back_and_the_hook_find_the_record_through_the_configuration(tmp_path):
    with start_lab(tmp_path, SCENARIO.replace("max_excused_loss = 0", "")) as lab:
        lab.run_step(action="adopt", hosts="all")
        lab.run_step(action="kill", hosts="h0", name="crash")
        host = lab.info["hosts"]["h0"]
        link = f"{host['runtime_directory']}/adoption.json"
        record = lab.run_shell("h0", f"readlink {link}; rm {link}").strip()
        vm = next(vm for vm in lab.info["vms"].values() if vm["host"] == "h0")

        def run_hook(*options):
            return lab.run_command(
                "h0", PROGRAM, "wait-for-ports", "--timeout=0.1", "--runtime-directory",
                host["runtime_directory"], *options, check=False,
                input_text=f"<domain><devices><interface><mac address='{vm['mac']}'/>"
                           f"<source bridge='br{vm['vni']}'/></interface></devices></domain>")

        config_option = f"--config={host['config']}"
        assert [run_hook().returncode, run_hook(config_option).returncode] == [3, 3]
        refusal = lab.run_command("h0", *build_command(lab, "hand-back"), check=False)
        assert refusal.returncode == 3 and "--config" in refusal.stderr
        lab.run_command("h0", *build_command(lab, "hand-back"), config_option)
        lab.run_shell("h0", f"test ! -e {record}")
        assert run_hook(config_option).returncode == 0
        lab.stop()


def test_hand_back_fails_until_overlayd_can_flush(tmp_path):
    with start_lab(tmp_path, SCENARIO.replace("max_excused_loss = 0", "")) as lab:
        lab.run_step(action="adopt", hosts="all")
        lab.run_step(action="isolate", hosts="h2", name="isolation")
        wait_until(lambda: json.loads(lab.run_command(
            "h0", BIN_DIRECTORY / "overlayd", "--config", lab.info["hosts"]["h0"]["config"],
            "status", "--json").stdout)["counters"]["drop_hold_timeout"], "h0 holds frames for h2")
        failure = lab.run_command("h0", *build_command(lab, "hand-back"), check=False)
        assert failure.returncode == 1 and "still holds frames" in failure.stderr
        assert "owner: overlayd" in lab.run_command("h0", PROGRAM, "status").stdout
        lab.run_step(action="end", fault="isolation")
        wait_until(lambda: lab.run_command("h0", *build_command(lab, "hand-back"),
                                           check=False).returncode == 0, "the hand-back succeeds")
        assert read_host_state(lab) == STATE_AFTER["hand-back"]
        lab.stop()


def test_hand_back_works_after_overlayd_has_crashed(tmp_path):
    with start_lab(tmp_path, SCENARIO.replace("max_excused_loss = 0", "")) as lab:
        lab.run_step(action="adopt", hosts="all")
        lab.run_step(action="stage", stage="switched")
        lab.run_step(action="kill", hosts="h0", name="crash")
        assert change_owner(lab, "hand-back")["is_changed"]
        assert read_host_state(lab) == STATE_AFTER["hand-back"]
        lab.stop()


def list_steps(lab, command):
    """Returns the system calls that change the kernel or ask overlayd, by their number."""
    trace = lab.run_command("h0", "strace", "--trace=bpf,sendmsg,ioctl", "--decode-fds=socket",
                            *build_command(lab, command)).stderr
    counts = collections.Counter()
    steps = []
    for line in trace.splitlines():
        system_call = line.partition("(")[0]
        counts[system_call] += 1
        if re.search(r"BPF_PROG_(AT|DE)TACH|RTM_(NEW|SET|DEL)|SIOCETHTOOL|^sendmsg.*<UNIX", line):
            steps.append((system_call, counts[system_call]))
    return steps


@pytest.mark.parametrize("command", STATE_AFTER)
def test_kill_at_any_step_loses_nothing_and_either_command_recovers(lab, command):
    # With a managed peer, the flush also has to wait for leases.
    change_owner(lab, "take-over", "h1")
    for preparation in (command, OPPOSITE[command]):
        change_owner(lab, preparation)
    steps = list_steps(lab, command)
    assert len(steps) >= 10
    for (system_call, number), recovery in zip(steps, itertools.cycle(STATE_AFTER)):
        # gRPC makes a varying number of sendmsg calls, so a run can end before the last steps.
        for occurrence in range(number, max(number - 5, 0), -1):
            change_owner(lab, OPPOSITE[command])
            result = lab.run_command(
                "h0", "strace", "--output=/dev/null", f"--trace={system_call}",
                f"--inject={system_call}:signal=KILL:when={occurrence}",
                *build_command(lab, command), check=False)
            if result.returncode != 0:
                break
        assert result.returncode == -signal.SIGKILL, (system_call, number, result.stderr)
        change_owner(lab, recovery)
        assert read_host_state(lab) == STATE_AFTER[recovery], (system_call, number)
    print(len(steps), "kills")
    lab.stop()
