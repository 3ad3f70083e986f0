"""Mock hosts on the harness's etcd members and controllers, driven through overlayctl."""
import itertools
import json
import re
import signal
import subprocess
import threading
import urllib.request

import harness
from harness import BIN_DIRECTORY, format_inventory, wait_until
from mock_host import MockHost

TIMEOUT_S = 60
PORTS = itertools.count(10000)

harness.set_wait_defaults(TIMEOUT_S, interval_s=0.01)


def allocate_endpoint():
    return f"127.0.0.1:{next(PORTS)}"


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


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self._fleet = harness.BaseFleet(directory)
        self._fleet.underlay = harness.LoopbackUnderlay(self._fleet)
        self.credentials = self._fleet.credentials
        self.members = []
        self.controllers = []
        self.hosts = {}
        self.inventory = None
        # Guards the state of all mock hosts, so that each can check the barriers against the rest.
        self.lock = threading.RLock()
        self.violations = []
        self.exit_statuses = []

    def start(self, member_count=1, controller_count=2):
        self._fleet.create_credentials()
        peer_endpoints = {f"etcd-{index}": allocate_endpoint() for index in range(member_count)}
        options = ["--heartbeat-interval", "10", "--election-timeout", "100"] * (member_count == 1)
        for name in peer_endpoints:
            self.members.append(harness.EtcdMember(
                self._fleet.underlay, name, allocate_endpoint(), peer_endpoints, options).start())
        self._fleet.etcd_endpoints = [self.members[0].endpoint]
        for _ in range(controller_count):
            self.add_controller()
        return self

    def add_controller(self, etcd_endpoints=None, options=()):
        members = [member.endpoint for member in self.members]
        first = len(self.controllers) % len(members)
        controller = harness.Controller(
            self._fleet.underlay, f"controller-{len(self.controllers)}", allocate_endpoint(),
            self.credentials / "controller", etcd_endpoints or members[first:] + members[:first],
            allocate_endpoint(), options).start()
        self.controllers.append(controller)
        self.run_ctl("export", controllers=[controller])
        return controller

    def stop(self):
        for host in self.hosts.values():
            host.stop()
        running = [controller for controller in self.controllers if not controller.is_killed]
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
                "env": {**self._fleet.environment, "OVERLAY_CONTROLLER": endpoints}}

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
        self._fleet.create_credentials("--inventory", self.write_inventory(self.inventory))
        for number in range(1, host_count + 1):
            self.add_host(number).start()
        self.run_ctl("wait")
        return self

    def add_host(self, number):
        """Consecutive hosts prefer different controllers."""
        name = f"h{number}"
        if not (self.credentials / "hosts" / name).exists():
            self._fleet.create_credentials("--host", name)
        endpoints = [controller.endpoint for controller in self.controllers]
        first = (number - 1) % len(endpoints)
        self.hosts[name] = MockHost(self, name, f"192.0.2.{number}",
                                    endpoints[first:] + endpoints[:first])
        return self.hosts[name]

    def run_etcdctl(self, *arguments):
        return self._fleet.run_etcdctl(*arguments).stdout

    def save_backup(self):
        self._fleet.save_backup()

    def restore_backup(self):
        for member in self.members:
            member.kill()
        for member in self.members:
            member.data_directory.rename(f"{member.data_directory}-{next(PORTS)}")
            member.restore_snapshot(self.directory / "backup.db")
            member.start()
        self.wait_for_store()

    def wait_for_store(self):
        """`status` exits 1 until a running controller has reconnected to a restarted etcd."""
        for controller in self.controllers:
            command = self.make_ctl_command("status", controllers=[controller])
            wait_until(lambda: controller.is_killed
                       or subprocess.run(**command, capture_output=True).returncode == 0)

    def get_dashboard_token(self):
        return (self.credentials / "controller/dashboard.token").read_text().strip()

    def fetch_page(self, path, controller_index=0):
        request = urllib.request.Request(
            f"http://{self.controllers[controller_index].http_endpoint}{path}",
            headers={"Authorization": f"Bearer {self.get_dashboard_token()}"})
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return response.read().decode()
