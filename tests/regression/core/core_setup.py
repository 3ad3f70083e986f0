"""Hosts with TAP ports behind one router, which is the script's own network namespace."""

import sys

import harness
from harness import format_entry, make_mac, run_command

harness.set_wait_defaults(timeout_s=20, interval_s=0.02)


class CoreHost(harness.DaemonHost):
    start_conditions = ("is_live",)
    start_timeout_s = 20

    def __init__(self, fleet, index, **config_options):
        super().__init__(fleet, index, **config_options)
        self.state_directory.mkdir()
        self.runtime_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", self.runtime_directory)


class Vm(harness.UdpGuest):
    def __init__(self, number, host, network, settings):
        address = bytes([192, 168, number >> 8, number & 255])
        super().__init__(host.name, f"tap{number}", make_mac(number), address)
        self.name, self.host, self.network, self.settings = f"vm{number}", host, network, settings

    def open_socket(self, *arguments):
        """Follows `host`, which a script may change."""
        self.namespace_name = self.host.name
        self.host.run_command("ip", "link", "set", self.interface, "mtu", 9500)
        return super().open_socket(*arguments)


class CoreFleet(harness.BaseFleet):
    """`networks` has the TOML lines of each network, by name."""

    host_type = CoreHost
    controller_address = harness.SubnetUnderlay.ROUTER_ADDRESS
    controller_timeout_s = 30

    def __init__(self, directory):
        super().__init__(directory)
        self.underlay = harness.SubnetUnderlay(self, 1600)
        self.vms, self.networks = [], {}

    def add_next_host(self, extra_keys="", uplink_keys="", mtu=1600):
        self.underlay.mtu = mtu
        return self.add_host(len(self.hosts) + 1, extra_keys=extra_keys, uplink_keys=uplink_keys)

    def add_vm(self, host, network="tenant", settings=""):
        self.networks.setdefault(network, "")
        self.vms.append(Vm(len(self.vms) + 1, host, network, settings))
        return self.vms[-1]

    def format_inventory(self):
        entries = [format_entry("host", name=each.name, address=each.address)
                   for each in self.hosts]
        entries += [format_entry("network", settings, name=name, vni=100 + index)
                    for index, (name, settings) in enumerate(self.networks.items())]
        entries += [format_entry("vm", vm.settings, name=vm.name, network=vm.network,
                                 host=vm.host.name, mac=vm.mac.hex(":"), port="tap",
                                 interface=vm.interface) for vm in self.vms]
        return "".join(entries)

    def start_fleet(self, stage=None, has_loss_repair=False):
        if has_loss_repair and "--without-repair" not in sys.argv:
            for name in self.networks:
                self.networks[name] += "\nloss_repair = true"
        self.start_etcd()
        self.create_credentials(*(f"--host={host.name}" for host in self.hosts),
                                f"--controller-name={self.controller_address}")
        self.start_controller()
        self.apply_text(self.format_inventory())
        for host in self.hosts:
            host.start_daemon()
        if stage:
            self.set_stage(stage)

    def set_stage(self, stage):
        self.run_overlayctl("stage", stage, "--all", "--wait", "--accept-mtu-reduction")
