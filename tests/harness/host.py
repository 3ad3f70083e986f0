"""A hypervisor, which starts on kernel VXLAN."""

import json

from harness.daemon_host import DaemonHost
from harness.namespace import BIN_DIRECTORY, run_command


class Host(DaemonHost):
    common_uplink_keys = "vxlan_receive_port = 14789"

    def __init__(self, fleet, index):
        super().__init__(fleet, index)
        self.agent = None
        self.vnis = set()

    def get_bridge_name(self, vni):
        return self.fleet.layout.bridge_name.format(vni=vni)

    def get_vxlan_name(self, vni):
        return self.fleet.layout.vxlan_name.format(vni=vni)

    def create_network(self, vni, layout=None):
        """Creates the bridge and the VXLAN device, unless the host has them."""
        if vni in self.vnis:
            return
        self.vnis.add(vni)
        layout = layout or self.fleet.layout
        bridge, device = self.get_bridge_name(vni), self.get_vxlan_name(vni)
        group = f"239.{vni >> 16}.{vni >> 8 & 255}.{vni & 255}"
        options = layout.vxlan_options.format(vni=vni, address=self.address, group=group)
        commands = [
            f"ip link add {bridge} type bridge {layout.bridge_options}",
            f"ip link add {device} mtu {layout.mtu} master {bridge} type vxlan id {vni} {options}",
        ]
        if layout.port_options:
            commands.append(f"ip link set {device} type bridge_slave {layout.port_options}")
        for name in (device, bridge):
            if not layout.has_ipv6:
                commands.append(f"sysctl -qw net.ipv6.conf.{name}.disable_ipv6=1")
            commands.append(f"ip link set {name} up")
        commands += [
            f"bridge fdb append 00:00:00:00:00:00 dev {device} dst {peer.address}"
            for peer in self.fleet.hosts
            if layout.has_static_peers and peer is not self
        ]
        self.run_shell("\n".join(commands))

    def start_agent(self, command=("sync", "--interval", 1)):
        self.agent = self.start_process(
            "agent",
            BIN_DIRECTORY / "overlay-adopt",
            *command,
            f"--host={self.name}",
            f"--controller={self.fleet.endpoint}",
            f"--credentials={self.credentials}",
        )

    def run_adopt(self, command, *arguments, bin_directory=None, **options):
        if command in ("take-over", "hand-back"):
            arguments += ("--runtime-directory", self.runtime_directory)
        program = (bin_directory or self.fleet.bin_directory) / "overlay-adopt"
        options.setdefault("timeout_s", self.fleet.command_timeout_s)
        # Unlike run_command(), this mounts the host's /sys, which marks a port's random address.
        return run_command(
            "ip", "netns", "exec", self.name, program, command, "--host", self.name, *arguments,
            env=self.fleet.environment, **options,
        )

    def take_over(self, *arguments, **options):
        """Starts overlayd first if it does not run."""
        if self.daemon is None:
            self.start_daemon()
        return self.run_adopt("take-over", *arguments, **options)

    def hand_back(self, *arguments, **options):
        return self.run_adopt("hand-back", *arguments, **options)

    def get_owner(self):
        """Returns "kernel" or "overlayd"."""
        output = self.run_command(BIN_DIRECTORY / "overlay-adopt", "--json", "status").stdout
        return json.loads(output)["owner"]
