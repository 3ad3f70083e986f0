"""A hypervisor, which starts on kernel VXLAN."""

import json
import signal

from harness.namespace import BIN_DIRECTORY, Namespace, run_command, wait_until


class Host(Namespace):
    def __init__(self, fleet, index):
        super().__init__(fleet, f"h{index}")
        self.address = f"192.0.2.{index}"
        self.directory = fleet.directory / self.name
        self.directory.mkdir()
        self.state_directory = self.directory / "state"
        self.runtime_directory = self.directory / "run"
        self.config_path = self.directory / "overlayd.toml"
        self.credentials = fleet.directory / "credentials" / "hosts" / self.name
        self.daemon = self.agent = None
        self.vnis = set()
        self.write_config()

    def write_config(self, extra_keys="", uplink_keys=""):
        self.config_path.write_text(
            f"""name = "{self.name}"
address = "{self.address}"
control_key_file = "{self.credentials}/control.key"
state_directory = "{self.state_directory}"
runtime_directory = "{self.runtime_directory}"
{extra_keys}
[uplink]
vxlan_receive_port = 14789
{uplink_keys}
[controller]
endpoints = ["{self.fleet.endpoint}"]
ca_file = "{self.credentials}/ca.pem"
certificate_file = "{self.credentials}/certificate.pem"
key_file = "{self.credentials}/key.pem"
"""
        )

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

    def start_daemon(self, *options, bin_directory=BIN_DIRECTORY, build="overlayd", waits=True):
        self.daemon = self.start_process(
            "overlayd", bin_directory / build, "--config", self.config_path, *options
        )

        def is_live():
            status = self.get_status()
            return (
                status.get("pid") == self.daemon.pid
                and status["is_live"]
                and status["is_connected"]
            )

        if waits:
            wait_until(is_live, f"overlayd on {self.name} is live")

    def hand_over(self, **options):
        """Replaces overlayd with a new process. The `options` are those of start_daemon()."""
        old_daemon = self.daemon
        self.start_daemon("--handover", **options)
        old_daemon.wait(30)

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.daemon.send_signal(signal_number)
        self.daemon.wait()
        self.daemon = None

    def get_status(self):
        """Returns the output of `overlayd status`, which is empty while it does not run."""
        result = self.run_command(
            BIN_DIRECTORY / "overlayd", "--config", self.config_path, "status", "--json",
            check=False,
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def start_agent(self, command=("sync", "--interval", 1)):
        self.agent = self.start_process(
            "agent",
            BIN_DIRECTORY / "overlay-adopt",
            *command,
            f"--host={self.name}",
            f"--controller={self.fleet.endpoint}",
            f"--credentials={self.credentials}",
        )

    def run_adopt(self, command, *arguments, bin_directory=BIN_DIRECTORY, **options):
        if command in ("take-over", "hand-back"):
            arguments += ("--runtime-directory", self.runtime_directory)
        # Unlike run_command(), this mounts the host's /sys, which marks a port's random address.
        return run_command(
            "ip", "netns", "exec", self.name,
            bin_directory / "overlay-adopt", command, "--host", self.name, *arguments,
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
