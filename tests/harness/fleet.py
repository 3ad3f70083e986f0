"""A fleet whose hosts start on kernel VXLAN."""

import itertools

from harness.base_fleet import BaseFleet
from harness.host import Host
from harness.layout import Layout
from harness.underlay import CONTROLLER_ADDRESS, RoutedUnderlay


class Fleet(BaseFleet):
    host_type = Host
    has_local_underlay = False
    processes_mount_sysfs = True
    command_timeout_s = 120

    def __init__(self, directory):
        super().__init__(directory)
        self.guests = []
        self.guest_indexes = itertools.count(1)
        self.layout = None

    def create_hosts(self, host_count, layout=Layout(), underlay=RoutedUnderlay, mtu=1600):
        """Starts etcd and a controller, and returns hosts without networks and without overlayd."""
        self.layout, self.underlay = layout, underlay(self, mtu)
        indexes = range(1, host_count + 1)
        self.create_credentials(
            *(f"--host=h{index}" for index in indexes), f"--controller-name={CONTROLLER_ADDRESS}"
        )
        self.start_etcd()
        self.start_controller(waits=False)
        self.hosts = [self.host_type(self, index) for index in indexes]
        for host in self.hosts:
            self.underlay.connect_host(host)
        self.wait_for_controller()
        return self.hosts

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
        self.apply_text("\n".join(entries))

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
