"""A finalized fleet moves on to a third format, with real daemons, controllers and etcd."""
import contextlib
import itertools
import json
import os
import subprocess
from pathlib import Path

import pytest
from control_environment import BIN_DIRECTORY
from harness import PortGuest, make_mac, wait_until
from mock_cluster import Cluster
from windowed_stream import FrameStream

NEXT_BIN_DIRECTORY = Path(os.environ["OVERLAY_NEXT_BIN_DIRECTORY"])
NUMBERS = [1, 2, 3]
# Each ordered pair of hosts has a network of its own, so that a guest receives one stream.
PAIRS = list(itertools.permutations(NUMBERS, 2))


class Daemon:
    def __init__(self, cluster, number):
        self.directory = cluster.directory / f"h{number}"
        self.directory.mkdir()
        self.processes = []
        credentials = cluster.credentials / "hosts" / f"h{number}"
        self.config_path = self.directory / "overlayd.toml"
        self.config_path.write_text("\n".join([
            f'name = "h{number}"', f'address = "127.0.1.{number}"', "underlay_mtu = 1600",
            'state_directory = "state"', 'runtime_directory = "run"',
            f'control_key_file = "{credentials}/control.key"', "[controller]",
            f"endpoints = {json.dumps([each.endpoint for each in cluster.controllers])}",
            f'ca_file = "{credentials}/ca.pem"', f'key_file = "{credentials}/key.pem"',
            f'certificate_file = "{credentials}/certificate.pem"']))

    def start(self, program, *options):
        with (self.directory / "log").open("a") as log:
            self.processes.append(
                subprocess.Popen([program, "--config", self.config_path, *options], stderr=log))
        return self.processes[-1]

    def hand_over(self, program):
        previous = self.processes[-1]
        successor = self.start(program, "--handover")
        wait_until(lambda: previous.poll() is not None or successor.poll() is not None)
        assert (previous.poll(), successor.poll()) == (0, None)

    def run_command(self, program, *arguments):
        return subprocess.run([program, "--config", self.config_path, *arguments],
                              capture_output=True, text=True, timeout=60)

    def get_counters(self):
        result = self.run_command(BIN_DIRECTORY / "overlayd", "status", "--json")
        return json.loads(result.stdout)["counters"]

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()


@pytest.fixture
def fleet(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("fleet"))
    daemons = []
    try:
        cluster.start()
        path = cluster.write_inventory({
            "hosts": [{"name": f"h{number}", "address": f"127.0.1.{number}"} for number in NUMBERS],
            "networks": [{"name": f"n{index}", "vni": index + 1} for index in range(len(PAIRS))],
            "vms": [{"name": f"v{index}-{number}", "network": f"n{index}", "host": f"h{number}",
                     "mac": f"02000000000{number}", "tags": [number], "port": "tap",
                     "interface": f"v{index}-{number}"}
                    for index, pair in enumerate(PAIRS) for number in pair]})
        cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
        cluster.run_ctl("apply", path)
        for number in NUMBERS:
            daemons.append(Daemon(cluster, number))
            daemons[-1].start(BIN_DIRECTORY / "overlayd")
        cluster.run_ctl("wait")
        yield cluster, daemons
    finally:
        for daemon in daemons:
            daemon.stop()
            print((daemon.directory / "log").read_text()[-3000:])
        for index, pair in enumerate(PAIRS):
            for number in pair:
                subprocess.run(["ip", "link", "delete", f"v{index}-{number}"], capture_output=True)
        cluster.stop()
        print(cluster.read_logs())


def open_stream(index):
    # Large frames need each new path measured, and their receipts across the generations.
    return FrameStream(*[PortGuest(f"v{index}-{number}", make_mac(number))
                         for number in PAIRS[index]], frame_sizes=(64, 1514, 576, 1300))


def upgrade_controllers(cluster):
    for controller in cluster.controllers:
        controller.kill()
        controller.command[0] = NEXT_BIN_DIRECTORY / "overlay-controller"
        controller.start()


def test_finalized_fleet_runs_a_second_cutover_without_losing_a_frame(fleet):
    def expect_only_format(name):
        def is_only_format():
            before = [daemon.get_counters() for daemon in daemons]
            for stream in streams:
                stream.wait_for_progress()
            return all({key for key, value in daemon.get_counters().items()
                        if key.startswith("sent_") and value > counters[key]} == {f"sent_{name}"}
                       for daemon, counters in zip(daemons, before))
        wait_until(is_only_format)

    cluster, daemons = fleet
    next_daemon = NEXT_BIN_DIRECTORY / "overlayd"
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(open_stream(index)) for index in range(len(PAIRS))]
        expect_only_format("vxlan")
        cluster.run_ctl("stage", "contracted", "--all", "--wait")
        assert "is finalized" in daemons[0].run_command(next_daemon, "--handover").stderr
        early = subprocess.run([NEXT_BIN_DIRECTORY / "overlay-controller",
                                *cluster.controllers[0].command[5:]],
                               capture_output=True, text=True, timeout=60)
        assert (early.returncode, "is finalized" in early.stderr) == (1, True)
        cluster.run_ctl("finalize", "--wait")
        daemons[2].hand_over(BIN_DIRECTORY / "overlayd-geneve")

        upgrade_controllers(cluster)
        cluster.run_ctl("wait")
        status = cluster.get_status()
        assert (status["stage"], status["is_finalized"]) == ("legacy", False)
        # At legacy, a host can also return to the previous generation.
        for program in [next_daemon, BIN_DIRECTORY / "overlayd", next_daemon]:
            daemons[0].hand_over(program)
            expect_only_format("geneve")
        daemons[1].hand_over(next_daemon)
        cluster.run_ctl("stage", "switched", "--hosts", "h1,h2", "--wait")
        wait_until(lambda: daemons[0].get_counters()["sent_third"] > 0)
        assert [(each["host"], each["reason"])
                for each in cluster.get_status()["next_stage_blockers"]] == [("h3", "lacks_third")]
        daemons[2].hand_over(next_daemon)

        cluster.run_ctl("rollout", "start", "--to", "contracted", "--bake", "0s", "--wait")
        expect_only_format("third")
        cluster.run_ctl("rollback", "legacy", "--wait")
        expect_only_format("geneve")
        cluster.run_ctl("stage", "contracted", "--all", "--wait")
        cluster.run_ctl("finalize", "--wait")
        for daemon in daemons:
            daemon.hand_over(NEXT_BIN_DIRECTORY / "overlayd-third")
        expect_only_format("third")
    print("frames:", sum(stream.sent_count for stream in streams))
    for name in ["drop_format_mismatch", "too_big", "too_big_late", "too_big_suspected"]:
        assert not any(daemon.get_counters()[name] for daemon in daemons), name


def test_next_generation_starts_from_a_finalized_disk_without_a_controller(fleet):
    cluster, daemons = fleet
    cluster.run_ctl("stage", "contracted", "--all", "--wait")
    cluster.run_ctl("finalize", "--wait")
    for controller in cluster.controllers:
        controller.kill()
    daemons[0].stop()
    daemons[0].start(NEXT_BIN_DIRECTORY / "overlayd")
    wait_until(lambda: '"is_live":true' in daemons[0].run_command(
        NEXT_BIN_DIRECTORY / "overlayd", "status", "--json").stdout)
    with open_stream(PAIRS.index((1, 2))), open_stream(PAIRS.index((2, 1))):
        upgrade_controllers(cluster)
        cluster.run_ctl("wait")
