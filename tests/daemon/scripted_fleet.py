"""Real overlayd processes with TAP ports, driven by a scripted controller."""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess

import harness
from harness import wait_until
from schema import tables_pb2
from scripted_controller import ScriptedController

ENDPOINTS = ["127.0.0.1:7400", "127.0.0.1:7401"]
VNI = 7
TIMEOUT = 30

harness.set_wait_defaults(TIMEOUT, interval_s=0.01)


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
        self._notify_socket = harness.NotifySocket(path_prefix.parent)
        self.notify_socket = self._notify_socket.socket
        self.handle = harness.namespace.start_process(
            command, self.log_path, stdin=stdin, stdout=None, start_new_session=True,
            env=self._notify_socket.environment)

    def receive_notification(self, timeout=TIMEOUT):
        return self._notify_socket.receive_notification(timeout)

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


class ScriptedHost(harness.DaemonHost):
    """`process` is a Process, and `address_value` the address as the tables have it."""

    requires_status = True

    def __init__(self, fleet, index, settings):
        super().__init__(fleet, index, f"host-{index}")
        self.credentials = fleet.directory
        self.write_config(settings)
        self.address_value = 0x7F000100 + index
        self.interface = f"guest{index}"
        self.mac = 0x020000000000 + index
        self.state_path = self.state_directory / "state"
        self.process = None

    def launch_process(self, *arguments, stdin=None, **options):
        command = self.make_daemon_command(*arguments, **options)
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

    def run_subcommand(self, *arguments, build="overlayd"):
        return self.run_command(*self.make_daemon_command(*arguments, build=build), check=False)

    def read_json(self, command):
        return json.loads(self.run_overlayd(command, "--json").stdout)

    def open_guest(self):
        return harness.PortGuest(self.interface, self.mac.to_bytes(6, "big"))

    def subscribe_to_events(self):
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(TIMEOUT)
        connection.connect(str(self.runtime_directory / "events.sock"))
        return connection.makefile()


class ScriptedFleet(harness.BaseFleet):
    """Each host has one VM on one shared network."""

    host_type = ScriptedHost
    command_timeout_s = TIMEOUT

    def __init__(self, directory):
        super().__init__(directory)
        self.underlay = harness.LoopbackUnderlay(self)
        self.set_endpoints(ENDPOINTS)
        self.default_underlay_mtu = None
        self.processes = []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                        "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=overlay-controller",
                        "-keyout", "key.pem", "-out", "certificate.pem"],
                       cwd=directory, check=True, capture_output=True)
        shutil.copy(directory / "certificate.pem", directory / "ca.pem")
        (directory / "control.key").write_text(os.urandom(32).hex() + "\n")
        self.controller = ScriptedController((directory / "certificate.pem").read_bytes(),
                                             (directory / "key.pem").read_bytes())
        self.controller.tables.networks.add(name="tenant", vni=VNI)
        self.controller.start_replica(ENDPOINTS[0])

    def add_host(self, settings=""):
        if self.default_underlay_mtu and "underlay_mtu" not in settings:
            settings += f"\nunderlay_mtu = {self.default_underlay_mtu}"
        host = super().add_host(len(self.hosts) + 1, settings=settings)
        self.controller.tables.hosts.add(name=host.name, address=host.address_value)
        self.controller.tables.vms.add(
            name=f"vm-{len(self.hosts)}", vni=VNI, mac=host.mac, host_address=host.address_value,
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
