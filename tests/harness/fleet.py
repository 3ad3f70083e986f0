"""Hosts, their underlay, etcd and a controller."""

import itertools
import json
import os

from harness.host import Host
from harness.layout import Layout
from harness.namespace import BIN_DIRECTORY, wait_until
from harness.underlay import CONTROLLER_ADDRESS, RoutedUnderlay


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.endpoint = f"{CONTROLLER_ADDRESS}:7400"
        self.environment = {
            **os.environ,
            "OVERLAY_CONTROLLER": self.endpoint,
            "OVERLAY_CREDENTIALS": str(directory / "credentials" / "operator"),
        }
        self.inventory_path = directory / "fleet.toml"
        self.namespaces, self.hosts, self.guests = [], [], []
        self.guest_indexes = itertools.count(1)
        self.layout = self.underlay = self.etcd = self.controller = None

    def create_hosts(self, host_count, layout=Layout(), underlay=RoutedUnderlay, mtu=1600):
        """Starts etcd and a controller, and returns hosts without networks and without overlayd."""
        self.layout, self.underlay = layout, underlay(self, mtu)
        indexes = range(1, host_count + 1)
        self.run_overlayctl(
            "credentials",
            self.directory / "credentials",
            *(f"--host=h{index}" for index in indexes),
            f"--controller-name={CONTROLLER_ADDRESS}",
        )
        self.etcd = self.underlay.start_process(
            "etcd", "etcd", "--data-dir", self.directory / "etcd"
        )
        self.start_controller(waits=False)
        self.hosts = [Host(self, index) for index in indexes]
        for host in self.hosts:
            self.underlay.connect_host(host)
        self.wait_for_controller()
        return self.hosts

    def start_controller(self, waits=True):
        self.controller = self.underlay.start_process(
            "controller",
            BIN_DIRECTORY / "overlay-controller",
            f"--listen={self.endpoint}",
            f"--credentials={self.directory}/credentials/controller",
        )
        if waits:
            self.wait_for_controller()

    def wait_for_controller(self):
        wait_until(
            lambda: self.run_overlayctl("--timeout", 2, "status", check=False).returncode == 0,
            "the controller answers",
            60,
        )

    def run_overlayctl(self, *arguments, **options):
        return self.underlay.run_command(
            BIN_DIRECTORY / "overlayctl", *arguments, env=self.environment, **options
        )

    def get_status(self):
        return json.loads(self.run_overlayctl("--json", "status").stdout)

    def apply_inventory(self, network_keys="", keys_by_vm=None, host_keys=""):
        """Declares every host as unmanaged, with all networks and guests. The keys are TOML lines,
        and `keys_by_vm` has them by guest."""
        entries = [
            f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n'
            f"managed = false\n{host_keys}"
            for host in self.hosts
        ]
        entries += [
            f'[[network]]\nname = "vni-{vni}"\nvni = {vni}\n{network_keys}'
            for vni in sorted({vni for host in self.hosts for vni in host.vnis})
        ]
        entries += [
            f'[[vm]]\nname = "{guest.name}"\nnetwork = "vni-{guest.vni}"\n'
            f'host = "{guest.host.name}"\nmac = "{guest.mac}"\nport = "adopted"\n'
            f'interface = "{guest.bridge_port}"\nmtu = {self.layout.mtu}\n'
            f'{(keys_by_vm or {}).get(guest, "")}'
            for guest in self.guests
        ]
        self.inventory_path.write_text("\n".join(entries))
        self.run_overlayctl("apply", self.inventory_path)

    def import_inventory(self):
        """Runs `overlay-adopt import` on each host in turn, and applies the result."""
        for index, host in enumerate(self.hosts):
            merge = ["--merge", self.inventory_path] if index > 0 else []
            self.inventory_path.write_text(host.run_adopt("import", *merge).stdout)
        self.run_overlayctl("apply", self.inventory_path)

    def adopt_hosts(self, *hosts):
        """Takes over `hosts`, or all hosts."""
        for host in hosts or self.hosts:
            host.take_over()

    def roll_out(self, stage):
        self.run_overlayctl(
            "--timeout", 100, "rollout", "start", "--to", stage, "--bake", "1s", "--wait"
        )

    def finalize_rollout(self):
        self.run_overlayctl("--timeout", 100, "finalize", "--wait")

    def print_logs(self, line_count=40):
        for path in sorted(self.directory.glob("*.log")):
            if "etcd" not in path.name:
                lines = path.read_text(errors="replace").splitlines()[-line_count:]
                print(f"== {path.name}", *lines, sep="\n")

    def delete_fleet(self):
        for namespace in self.namespaces[::-1]:
            namespace.delete_namespace()
