"""Real etcd members and controllers on loopback, driven through overlayctl."""
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.request

from control_environment import BIN_DIRECTORY
from mock_host import MockHost

TIMEOUT_S = 60
PORTS = itertools.count(10000)


def wait_until(condition, timeout_s=TIMEOUT_S):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.01)
    return value


def allocate_endpoint():
    return f"127.0.0.1:{next(PORTS)}"


def format_inventory(hosts=(), networks=(), vms=()):
    """Each entry is a dictionary of the keys of docs/inventory.md."""
    return "".join(
        f"[[{kind}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items())
        for kind, entries in [("host", hosts), ("network", networks), ("vm", vms)]
        for entry in entries)


def remove_export_marker(text):
    return re.sub("# exported at .*\n", "", text)


def make_fleet_inventory(host_count):
    """Network `wide` has VM vN on each host hN. Network `pair` has p1 on h1 and p2 on h2."""
    numbers = range(1, host_count + 1)
    return {
        "hosts": [{"name": f"h{number}", "address": f"192.0.2.{number}",
                   "rack": f"r{(number + 1) // 2}"} for number in numbers],
        "networks": [{"name": "wide", "vni": 1}, {"name": "pair", "vni": 2}],
        "vms": [{"name": f"{prefix}{number}", "network": network, "host": f"h{number}",
                 "mac": f"02:00:00:00:00:{number:02x}", "ip": f"10.0.0.{number}"}
                for prefix, network, members in [("v", "wide", numbers), ("p", "pair", [1, 2])]
                for number in members],
    }


class Service:
    """A process that can be killed, paused and started again."""

    def __init__(self, command, endpoint, log_path):
        self.command = command
        self.endpoint = endpoint
        self.log_path = log_path
        self.process = None

    def start(self):
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def send_signal(self, number):
        self.process.send_signal(number)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.credentials = directory / "credentials"
        self.members = []
        self.controllers = []
        self.hosts = {}
        self.inventory = None
        # Guards the state of all mock hosts, so that each can check the barriers against the rest.
        self.lock = threading.RLock()
        self.violations = []
        self.exit_statuses = []

    def start(self, member_count=1, controller_count=2):
        self.run_ctl("credentials", self.credentials)
        peer_urls = [f"http://{allocate_endpoint()}" for _ in range(member_count)]
        self.initial_cluster = ",".join(f"m{index}={url}" for index, url in enumerate(peer_urls))
        for index, peer_url in enumerate(peer_urls):
            endpoint = allocate_endpoint()
            member = Service(
                ["etcd", "--listen-client-urls", f"http://{endpoint}", "--advertise-client-urls",
                 f"http://{endpoint}", "--listen-peer-urls", peer_url],
                endpoint, self.directory / f"etcd-{index}.txt")
            member.data_directory = self.directory / f"etcd-{index}"
            member.identity = [
                "--name", f"m{index}", "--initial-advertise-peer-urls", peer_url,
                "--initial-cluster", self.initial_cluster, "--data-dir", member.data_directory]
            member.command += member.identity
            if member_count == 1:
                member.command += ["--heartbeat-interval", "10", "--election-timeout", "100"]
            member.start()
            self.members.append(member)
        for _ in range(controller_count):
            self.add_controller()
        return self

    def add_controller(self, etcd_endpoints=None, options=()):
        endpoint = allocate_endpoint()
        http_endpoint = allocate_endpoint()
        members = [member.endpoint for member in self.members]
        first = len(self.controllers) % len(members)
        controller = Service(
            [BIN_DIRECTORY / "overlay-controller", "--listen", endpoint, "--http-listen",
             http_endpoint, "--credentials", self.credentials / "controller", "--etcd",
             ",".join(etcd_endpoints or members[first:] + members[:first]), *options],
            endpoint, self.directory / f"controller-{len(self.controllers)}.log")
        controller.http_endpoint = http_endpoint
        controller.start()
        self.controllers.append(controller)
        self.run_ctl("export", controllers=[controller])
        return controller

    def stop(self):
        for host in self.hosts.values():
            host.stop()
        running = [controller for controller in self.controllers if controller.process]
        for controller in running:
            controller.send_signal(signal.SIGCONT)
            controller.send_signal(signal.SIGTERM)
        try:
            self.exit_statuses = [controller.process.wait(TIMEOUT_S) for controller in running]
        finally:
            for service in self.controllers + self.members:
                service.kill()

    def find_crashes(self):
        return [status for status in self.exit_statuses if status != 0]

    def read_logs(self):
        return "\n".join(f"== {service.log_path.name}\n{service.log_path.read_text()[-4000:]}"
                         for service in self.controllers + self.members)

    def make_ctl_command(self, *arguments, controllers=None):
        endpoints = ",".join(each.endpoint for each in controllers or self.controllers)
        return {"args": [BIN_DIRECTORY / "overlayctl", *map(str, arguments)], "text": True,
                "env": {**os.environ, "OVERLAY_CONTROLLER": endpoints or "127.0.0.1:1",
                        "OVERLAY_CREDENTIALS": str(self.credentials / "operator")}}

    def run_ctl(self, *arguments, status=0, controllers=None):
        """Returns stdout, followed by stderr if `status` is not 0."""
        result = subprocess.run(**self.make_ctl_command(*arguments, controllers=controllers),
                                capture_output=True, timeout=3 * TIMEOUT_S)
        assert result.returncode == status, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout + (result.stderr if status else "")

    def read_json(self, *arguments, **options):
        return json.loads(self.run_ctl(*arguments, "--json", **options).splitlines()[0])

    def export_entries(self):
        """An export without its revision, so that `apply` lets it undo later edits."""
        return remove_export_marker(self.run_ctl("export"))

    def get_status(self, **options):
        return self.read_json("status", **options)

    def get_blockers(self):
        return {blocker["host"]: blocker["reason"] for blocker in self.get_status()["blockers"]}

    def get_audit_actions(self):
        return [event["action"] for event in self.read_json("audit", "--limit", 1000)["events"]]

    def get_stages(self):
        return {name: host.stage for name, host in self.hosts.items()}

    def write_inventory(self, inventory):
        path = self.directory / "inventory.toml"
        path.write_text(format_inventory(**inventory))
        return path

    def start_fleet(self, host_count):
        self.inventory = make_fleet_inventory(host_count)
        self.run_ctl("apply", self.write_inventory(self.inventory))
        self.run_ctl("credentials", self.credentials, "--inventory",
                     self.write_inventory(self.inventory))
        for number in range(1, host_count + 1):
            self.add_host(number).start()
        self.run_ctl("wait")
        return self

    def add_host(self, number):
        """Consecutive hosts prefer different controllers."""
        name = f"h{number}"
        if not (self.credentials / "hosts" / name).exists():
            self.run_ctl("credentials", self.credentials, "--host", name)
        endpoints = [controller.endpoint for controller in self.controllers]
        first = (number - 1) % len(endpoints)
        self.hosts[name] = MockHost(self, name, f"192.0.2.{number}",
                                    endpoints[first:] + endpoints[:first])
        return self.hosts[name]

    def run_etcdctl(self, *arguments):
        return subprocess.run(
            ["etcdctl", "--endpoints", self.members[0].endpoint, *arguments], check=True,
            capture_output=True, text=True, env={**os.environ, "ETCDCTL_API": "3"}).stdout

    def save_backup(self):
        self.run_etcdctl("snapshot", "save", self.directory / "backup.db")

    def restore_backup(self):
        for member in self.members:
            member.kill()
        for member in self.members:
            member.data_directory.rename(f"{member.data_directory}-{next(PORTS)}")
            self.run_etcdctl("snapshot", "restore", self.directory / "backup.db", *member.identity)
            member.start()
        self.wait_for_store()

    def wait_for_store(self):
        """`status` exits 1 until a running controller has reconnected to a restarted etcd."""
        for controller in self.controllers:
            command = self.make_ctl_command("status", controllers=[controller])
            wait_until(lambda: not controller.process
                       or subprocess.run(**command, capture_output=True).returncode == 0)

    def get_dashboard_token(self):
        return (self.credentials / "controller/dashboard.token").read_text().strip()

    def fetch_page(self, path, controller_index=0):
        request = urllib.request.Request(
            f"http://{self.controllers[controller_index].http_endpoint}{path}",
            headers={"Authorization": f"Bearer {self.get_dashboard_token()}"})
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return response.read().decode()
