"""A fleet started by `overlay-lab up`, for the tests of this directory and of tests/adopt."""

import contextlib
import json
import os
import subprocess
import time
import uuid
from pathlib import Path

BIN_DIRECTORY = Path(os.environ["OVERLAY_BIN_DIRECTORY"])
TIMEOUT_S = 120
STAGES = ["legacy", "expanded", "switched", "committed", "contracted"]


def wait_until(predicate, description):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout waiting until {description}"
        time.sleep(0.05)
    return result


def format_fleet(host_count):
    """Checked background traffic runs beside the VMs of the network "tenant"."""
    return (f"[fleet]\nhosts = {host_count}\nvms = {host_count}\nnetworks = 1\ncontrollers = 1\n"
            "[background]\nfps = 200\n"
            '[[networks]]\nname = "tenant"\nvni = 7\n')


def format_vm(name, host, ip, guest="namespace", tags=()):
    return (f'[[vms]]\nname = "{name}"\nnetwork = "tenant"\nhost = "{host}"\nip = "{ip}"\n'
            f'guest = "{guest}"\ntags = {list(tags)}\n')


class RunningLab:
    def __init__(self, name, process, directory):
        self._name = name
        self._process = process
        self._directory = directory
        self.capture_path = directory / "output" / "underlay.pcap"
        self.info = json.loads(self._run_lab("info").stdout)

    def _build_command(self, command, *arguments):
        return [BIN_DIRECTORY / "overlay-lab", command, "--name", self._name, *map(str, arguments)]

    def _run_lab(self, *arguments, check=True, input_text=None):
        result = subprocess.run(self._build_command(*arguments), capture_output=True, text=True,
                                timeout=TIMEOUT_S, input=input_text)
        assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result

    def run_command(self, target, *command, **options):
        """Runs `command` in the network namespace of a VM or a host."""
        return self._run_lab("exec", target, *command, **options)

    def run_shell(self, target, script):
        return self.run_command(target, "sh", "-ec", script).stdout

    def start_command(self, target, *command, **options):
        """The process ends with the lab."""
        return subprocess.Popen(self._build_command("exec", target, *command), text=True, **options)

    def run_overlayctl(self, *arguments):
        return self._run_lab("ctl", *arguments).stdout

    def run_step(self, **keys):
        self._run_lab("do", ", ".join(f"{key} = {json.dumps(keys[key])}" for key in keys))

    def read_kernel_counter(self, target, name):
        output = self.run_command(target, "nstat", "--ignore", "--noupdate", "--zeros", name).stdout
        return int(output.split()[2])

    def pin_receive_queues(self, namespace, device):
        """veth queues a packet on the sending CPU, so only RPS to one CPU makes it a FIFO link."""
        cpu = min(os.sched_getaffinity(0))
        mask = f"{1 << cpu % 32:x}" + ",00000000" * (cpu // 32)
        # Unlike `overlay-lab exec`, `ip netns exec` mounts the sysfs of the namespace.
        self.run_command("h0", "ip", "netns", "exec", namespace, "sh", "-ec",
                         f"echo {mask} | tee /sys/class/net/{device}/queues/rx-*/rps_cpus")

    def stop(self):
        """Requires that every promise held, and returns the report."""
        self._run_lab("down")
        assert self._process.wait(TIMEOUT_S) == 0
        return json.loads((self._directory / "report.json").read_text())


@contextlib.contextmanager
def start_lab(directory, scenario, *options):
    name = uuid.uuid4().hex
    log_path = directory / "lab.log"
    (directory / "scenario.toml").write_text(scenario)
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", BIN_DIRECTORY / "overlay-lab", "up",
             directory / "scenario.toml", "--name", name, "--report", directory / "report.json",
             "--output-directory", directory / "output", *options], stdout=log, stderr=log)
    try:
        wait_until(lambda: "The fleet is up" in log_path.read_text() or process.poll() is not None,
                   "the fleet is up")
        yield RunningLab(name, process, directory)
    finally:
        process.kill()
        process.wait()
        print(log_path.read_text())
