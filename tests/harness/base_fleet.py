"""What every fleet has: an underlay, etcd, controllers and hosts."""

import json
import os
import shutil

from harness.daemon_host import DaemonHost
from harness.namespace import BIN_DIRECTORY, print_logs, run_command, wait_until
from harness.service import Controller, EtcdMember
from harness.underlay import CONTROLLER_ADDRESS


class BaseFleet:
    """A subclass sets `underlay`, overrides these settings, and declares its feature's inventory.

    Controller N has port 7400 + N. The first has the log name "controller", and the others
    "controller-N".
    """

    host_type = DaemonHost
    # The underlay is the network namespace of the test's own process.
    has_local_underlay = True
    # run_scenario() mounts a tmpfs on the directory.
    is_in_memory = True
    # run_scenario() ends a script after this time, with a setup failure.
    script_timeout_s = None
    # For short commands, and for processes in the background. See Namespace.get_command_prefix().
    commands_mount_sysfs = processes_mount_sysfs = False
    command_timeout_s = None
    controller_count = 1
    controller_address = CONTROLLER_ADDRESS
    # None selects controller_address.
    listen_address = None
    # Controller N serves HTTP at 127.0.0.1, on port 7480 + N.
    serves_http = False
    controller_timeout_s = 60
    # It determines etcd's cluster ID. This value is the default of etcd and etcdctl.
    etcd_peer_endpoint = "localhost:2380"
    etcd_arguments = ()

    def __init__(self, directory):
        self.directory = directory
        self.credentials = directory / "credentials"
        self.inventory_path = directory / "fleet.toml"
        # The default for every program that the fleet starts.
        self.bin_directory = BIN_DIRECTORY
        self.namespaces, self.hosts = [], []
        self.underlay = self.etcd = self.controller = None
        self.etcd_endpoints = ["127.0.0.1:2379"]
        self.controllers = {}
        self.environment = {**os.environ, "OVERLAY_CREDENTIALS": str(self.credentials / "operator")}
        self.set_controller_count(self.controller_count)

    def set_controller_count(self, count):
        self.controller_count = count
        self.set_endpoints([f"{self.controller_address}:{7400 + index}" for index in range(count)])

    def set_endpoints(self, endpoints):
        """Sets the controllers for overlayctl, and for the configurations that are written next."""
        self.endpoints = endpoints
        self.endpoint = self.environment["OVERLAY_CONTROLLER"] = ",".join(endpoints)

    def start_process(self, log_name, *arguments, **options):
        return self.underlay.start_process(log_name, *arguments, **options)

    def read_log(self, log_name):
        return self.underlay.get_log_path(log_name).read_text(errors="replace")

    def create_credentials(self, *options):
        run_command(self.bin_directory / "overlayctl", "credentials", self.credentials, *options)

    def create_etcd(self):
        return EtcdMember(self.underlay, "etcd", "127.0.0.1:2379",
                          {"etcd": self.etcd_peer_endpoint}, self.etcd_arguments)

    def start_etcd(self):
        """Starts a cluster of one member."""
        self.etcd = self.create_etcd().start()

    def run_etcdctl(self, *arguments, **options):
        return self.underlay.run_command(
            "etcdctl", "--endpoints", ",".join(self.etcd_endpoints), *arguments,
            env={**os.environ, "ETCDCTL_API": "3"}, **options
        )

    def save_backup(self):
        self.run_etcdctl("snapshot", "save", self.directory / "backup.db")

    def destroy_etcd(self):
        self.etcd.kill()
        shutil.rmtree(self.etcd.data_directory)

    def restore_backup(self):
        """Follows destroy_etcd()."""
        self.etcd.restore_snapshot(self.directory / "backup.db")
        self.start_etcd()

    def create_controller(self, index=0, credentials=None, options=()):
        controller = self.controllers[index] = Controller(
            self.underlay,
            f"controller-{index}" if index > 0 else "controller",
            f"{self.listen_address or self.controller_address}:{7400 + index}",
            credentials or self.credentials / "controller",
            self.etcd_endpoints,
            f"127.0.0.1:{7480 + index}" if self.serves_http else None,
            options,
            self.bin_directory,
        )
        self.controller = self.controllers.get(0)
        return controller

    def start_controller(self, index=0, waits=True, **options):
        """The `options` are those of create_controller()."""
        self.create_controller(index, **options).start()
        if waits:
            self.wait_for_controller(index)

    def wait_for_controller(self, index=0):
        """Waits until overlayctl gets an answer. A subclass may wait for controller `index`."""
        wait_until(
            lambda: self.run_overlayctl("--timeout", 2, "status", check=False).returncode == 0,
            "the controller answers",
            self.controller_timeout_s,
        )

    def stop_controller(self, index=0):
        self.controllers[index].terminate()
        self.controllers.pop(index).wait()

    def kill_controllers(self):
        for controller in self.controllers.values():
            controller.kill()
            controller.wait()

    def run_overlayctl(self, *arguments, **options):
        options.setdefault("env", self.environment)
        return self.underlay.run_command(self.bin_directory / "overlayctl", *arguments, **options)

    def get_status(self):
        return json.loads(self.run_overlayctl("--json", "status").stdout)

    def apply_text(self, text, *arguments, **options):
        """Applies `text` as the inventory."""
        self.inventory_path.write_text(text)
        return self.run_overlayctl("apply", self.inventory_path, *arguments, **options)

    def add_host(self, index, **options):
        """Returns a connected host without overlayd. The `options` are those of `host_type`."""
        host = self.host_type(self, index, **options)
        self.hosts.append(host)
        self.underlay.connect_host(host)
        return host

    def get_host(self, key):
        """Returns the newest host whose index or name is `key`."""
        for host in reversed(self.hosts):
            if key in (host.index, host.name):
                return host
        raise KeyError(f"the fleet has no host {key!r}")

    def print_logs(self, line_count=40):
        print_logs(self.directory, line_count)

    def delete_fleet(self):
        for namespace in self.namespaces[::-1]:
            namespace.delete_namespace()
