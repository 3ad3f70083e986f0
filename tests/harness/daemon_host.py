"""A host that runs overlayd."""

import json
import shutil
import signal

from harness.namespace import Namespace, SetupError, wait_until
from harness.service import NotifySocket


class DaemonHost(Namespace):
    """`daemon` is the process of overlayd, or None after stop_daemon()."""

    # The keys of `overlayd status` for which start_daemon() waits. "is_own" requires the status to
    # be that of the new process, which differs during a handover.
    start_conditions = ("is_own", "is_live", "is_connected")
    # start_daemon() waits for READY=1 instead.
    waits_for_notification = False
    start_timeout_s = 30
    # get_status() raises SetupError while overlayd does not run.
    requires_status = False
    # Lines that every configuration has in [uplink].
    common_uplink_keys = ""

    def __init__(self, fleet, index, name=None, **config_options):
        """The `config_options` are those of write_config()."""
        super().__init__(fleet, name or f"h{index}", fleet.underlay.has_local_hosts)
        self.index = index
        self.address = fleet.underlay.get_host_address(index)
        self.directory = fleet.directory / self.name
        self.directory.mkdir(exist_ok=True)
        self.state_directory = self.directory / "state"
        self.runtime_directory = self.directory / "run"
        self.config_path = self.directory / "overlayd.toml"
        self.log_path = self.get_log_path("overlayd")
        self.credentials = fleet.credentials / "hosts" / self.name
        self.daemon = None
        self.write_config(**config_options)

    def write_config(self, extra_keys="", uplink_keys="", endpoints=None):
        """The keys are TOML lines. Paths below the configuration's directory are relative."""

        def format_path(path):
            directory = self.config_path.parent
            return path.relative_to(directory) if path.is_relative_to(directory) else path

        uplink_keys = f"{self.common_uplink_keys}\n{uplink_keys}".strip()
        uplink_table = f"[uplink]\n{uplink_keys}\n" if uplink_keys else ""
        self.config_path.write_text(
            f"""name = "{self.name}"
address = "{self.address}"
control_key_file = "{format_path(self.credentials)}/control.key"
state_directory = "{format_path(self.state_directory)}"
runtime_directory = "{format_path(self.runtime_directory)}"
{extra_keys}
{uplink_table}[controller]
endpoints = {json.dumps(endpoints or self.fleet.endpoints)}
ca_file = "{format_path(self.credentials)}/ca.pem"
certificate_file = "{format_path(self.credentials)}/certificate.pem"
key_file = "{format_path(self.credentials)}/key.pem"
"""
        )

    def make_daemon_command(self, *arguments, bin_directory=None, build="overlayd", wrapper=()):
        """`build` is a program's name or its absolute path, and `wrapper` precedes it."""
        program = (bin_directory or self.fleet.bin_directory) / build
        return [*wrapper, program, "--config", self.config_path, *arguments]

    def launch_daemon(self, *arguments, **options):
        """Returns a new process, and leaves `daemon` unchanged. The `options` are those of
        make_daemon_command()."""
        return self.start_process("overlayd", *self.make_daemon_command(*arguments, **options))

    def start_daemon(self, *arguments, waits=True, **options):
        """Returns the process. The `options` are those of make_daemon_command()."""
        if waits and self.waits_for_notification:
            command = self.make_daemon_command(*arguments, **options)
            return self.start_command(
                [*self.get_command_prefix(self.fleet.processes_mount_sysfs), *command]
            )
        previous, self.daemon = self.daemon, self.launch_daemon(*arguments, **options)

        def is_started():
            status = self.get_status()
            status["is_own"] = status.get("pid") == self.daemon.pid
            if "is_own" in self.start_conditions and self.daemon.poll() is not None:
                exit_status, self.daemon = self.daemon.returncode, previous
                raise SetupError(f"{self.name} exited {exit_status}: {self.read_log()[-600:]}")
            return all(status.get(key) for key in self.start_conditions)

        if waits:
            wait_until(is_started, f"overlayd on {self.name} is live", self.start_timeout_s)
        return self.daemon

    def launch_command(self, command, **options):
        """Makes `command` the daemon. It begins in the underlay's namespace, and not the host's."""
        with self.log_path.open("a") as log:
            self.daemon = self.fleet.start_process(
                "launcher", *command, stdout=log, stderr=log, **options
            )
        return self.daemon

    def start_command(self, command):
        """Calls launch_command(), and waits for READY=1."""
        notify_socket = NotifySocket(self.fleet.directory)
        process = self.launch_command(command, env=notify_socket.environment)
        if not notify_socket.poll_until_ready(process, self.start_timeout_s):
            raise SetupError(f"{self.name} is not ready: {self.read_log()[-2000:]}")
        return process

    def hand_over(self, **options):
        """Replaces overlayd with a new process, and returns the old one's exit status. The
        `options` are those of start_daemon()."""
        old_daemon = self.daemon
        self.start_daemon("--handover", **options)
        return old_daemon.wait(30)

    def attempt_handover(self, timeout_s, **options):
        """Returns 0 after a handover, and otherwise the new process's exit status."""
        successor = self.launch_daemon("--handover", **options)
        wait_until(
            lambda: successor.poll() is not None or self.daemon.poll() is not None,
            f"the handover of {self.name} ends",
            timeout_s,
        )
        if successor.poll() is not None:
            return successor.returncode
        self.daemon = successor
        return 0

    def stop_daemon(self, signal_number=signal.SIGTERM, timeout_s=None):
        """Returns the exit status."""
        daemon, self.daemon = self.daemon, None
        daemon.send_signal(signal_number)
        return daemon.wait(timeout_s)

    def kill_daemon(self):
        if self.daemon is not None:
            self.stop_daemon(signal.SIGKILL)

    def cut_power(self):
        """Kills overlayd and empties the runtime directory, as a reboot does."""
        self.kill_daemon()
        for path in self.runtime_directory.iterdir():
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()

    def run_overlayd(self, *arguments, **options):
        return self.run_command(*self.make_daemon_command(*arguments), **options)

    def get_status(self):
        """Returns the output of `overlayd status`, which is empty while it does not run."""
        result = self.run_overlayd("status", "--json", check=self.requires_status)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def is_live(self):
        return bool(self.get_status().get("is_live"))

    def get_counters(self):
        """Returns those that are not 0."""
        counters = self.get_status().get("counters", {})
        return {name: count for name, count in counters.items() if count}

    def get_drops(self):
        """Returns the drop counters that are not 0. Raises while overlayd does not run."""
        counters = self.get_status()["counters"]
        return {name: count for name, count in counters.items() if "drop" in name and count}

    def get_socket_path(self, vm_name):
        return self.runtime_directory / "ports" / f"{vm_name}.sock"

    def read_log(self):
        return self.log_path.read_text(errors="replace")
