"""Real overlayd processes with TAP ports, driven by a scripted controller."""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from schema import tables_pb2
from scripted_controller import ScriptedController
from tap_guest import Guest

BIN_DIRECTORY = Path(os.environ["OVERLAY_BIN_DIRECTORY"])
ENDPOINTS = ["127.0.0.1:7400", "127.0.0.1:7401"]
VNI = 7
TIMEOUT = 30


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition not met within {TIMEOUT} s"
        time.sleep(0.01)
    return result


@contextlib.contextmanager
def open_hung_replicas():
    """The kernel accepts connections to every endpoint, and nothing answers them."""
    with contextlib.ExitStack() as stack:
        for endpoint in ENDPOINTS:
            address, port = endpoint.split(":")
            stack.enter_context(socket.create_server((address, int(port))))
        yield


class Process:
    """One start of a daemon, with its own notification socket and log."""

    def __init__(self, command, path_prefix, stdin=None):
        self.log_path = path_prefix.with_suffix(".log")
        self.notify_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.notify_socket.bind(str(path_prefix))
        with self.log_path.open("w") as log:
            self.handle = subprocess.Popen(command, stdin=stdin, stderr=log, start_new_session=True,
                                           env={**os.environ, "NOTIFY_SOCKET": str(path_prefix)})

    def receive_notification(self, timeout=TIMEOUT):
        self.notify_socket.settimeout(timeout)
        with contextlib.suppress(TimeoutError):
            return self.notify_socket.recv(4096).decode()

    def wait_until_ready(self):
        assert self.receive_notification() == "READY=1", self.read_log()
        return self

    def wait_for_exit(self):
        return self.handle.wait(TIMEOUT)

    def pause(self):
        """Returns once every thread has stopped, which is later than the signal's delivery."""
        self.handle.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.handle.pid, os.WSTOPPED)

    def read_log(self):
        return self.log_path.read_text()

    def kill(self):
        if self.handle.poll() is None:
            os.killpg(self.handle.pid, signal.SIGKILL)
            self.handle.wait()


class Host:
    def __init__(self, fleet, number, settings):
        self.fleet = fleet
        self.name = f"host-{number}"
        self.address = 0x7F000100 + number
        self.interface = f"guest{number}"
        self.mac = 0x020000000000 + number
        self.directory = fleet.directory / self.name
        self.directory.mkdir()
        self.config_path = self.directory / "overlayd.toml"
        self.state_path = self.directory / "state" / "state"
        self.runtime_directory = self.directory / "run"
        self.process = None
        self.config_path.write_text(f"""name = "{self.name}"
address = "127.0.1.{number}"
state_directory = "state"
runtime_directory = "run"
control_key_file = "../control.key"
{settings}
[controller]
endpoints = {json.dumps(ENDPOINTS)}
ca_file = "../certificate.pem"
certificate_file = "../certificate.pem"
key_file = "../key.pem"
""")

    def launch_process(self, *arguments, build="overlayd", wrapper=(), stdin=None):
        command = [*wrapper, BIN_DIRECTORY / build, "--config", self.config_path, *arguments]
        process = Process(command, self.directory / f"process-{len(self.fleet.processes)}", stdin)
        self.fleet.processes.append(process)
        return process

    def start_daemon(self, build="overlayd"):
        self.process = self.launch_process(build=build).wait_until_ready()

    def cut_power(self):
        self.process.kill()
        shutil.rmtree(self.runtime_directory)

    def hand_over(self, build="overlayd", wrapper=()):
        successor = self.launch_process("--handover", build=build, wrapper=wrapper)
        successor.wait_until_ready()
        assert self.process.wait_for_exit() == 0
        self.process = successor

    def run_command(self, *arguments, build="overlayd"):
        return subprocess.run([BIN_DIRECTORY / build, "--config", self.config_path, *arguments],
                              capture_output=True, text=True, timeout=TIMEOUT)

    def read_json(self, command):
        result = self.run_command(command, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def get_status(self):
        return self.read_json("status")

    def open_guest(self):
        return Guest(self.interface, self.mac)

    def subscribe_to_events(self):
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(TIMEOUT)
        connection.connect(str(self.runtime_directory / "events.sock"))
        return connection.makefile()


class Fleet:
    """Each host has one VM on one shared network."""

    def __init__(self, directory):
        self.default_underlay_mtu = None
        self.directory = directory
        self.hosts = []
        self.processes = []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=overlay-controller",
                        "-keyout", "key.pem", "-out", "certificate.pem"],
                       cwd=directory, check=True, capture_output=True)
        (directory / "control.key").write_text(os.urandom(32).hex() + "\n")
        self.controller = ScriptedController((directory / "certificate.pem").read_bytes(),
                                             (directory / "key.pem").read_bytes())
        self.controller.tables.networks.add(name="tenant", vni=VNI)
        self.controller.start_replica(ENDPOINTS[0])

    def add_host(self, settings=""):
        if self.default_underlay_mtu and "underlay_mtu" not in settings:
            settings += f"\nunderlay_mtu = {self.default_underlay_mtu}"
        host = Host(self, len(self.hosts) + 1, settings)
        self.hosts.append(host)
        self.controller.tables.hosts.add(name=host.name, address=host.address)
        self.controller.tables.vms.add(
            name=f"vm-{len(self.hosts)}", vni=VNI, mac=host.mac, host_address=host.address,
            port_type=tables_pb2.PORT_TYPE_TAP, interface=host.interface)
        return host

    def start_pair(self, stage="switched", settings=""):
        hosts = self.add_host(settings), self.add_host(settings)
        self.controller.assign_stage(stage)
        for host in hosts:
            host.start_daemon()
        self.wait_until_confirmed()
        return hosts

    def wait_until_confirmed(self):
        wait_until(lambda: all(self.controller.is_confirmed(host.name) for host in self.hosts))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        running = [process for process in self.processes if process.handle.poll() is None]
        for process in running:
            process.handle.terminate()
        try:
            exit_statuses = [process.wait_for_exit() for process in running]
        finally:
            for process in self.processes:
                process.kill()
                print(f"--- {process.log_path}\n{process.read_log()}")
            self.controller.stop_replicas()
            for host in self.hosts:
                subprocess.run(["ip", "link", "delete", host.interface], capture_output=True)
        assert exit_statuses == [0] * len(running)
        assert not any("Sanitizer" in process.read_log() for process in self.processes)
