"""Two controllers and hosts on the loopback device, for outages and restores of the control plane.

Host N reaches the controllers at 127.0.2.N, so that nftables can disconnect it alone.
"""

import json
import os
import time

import harness
from harness import SetupError, format_entry, format_mac, run_command, wait_until

harness.set_wait_defaults(timeout_s=20, interval_s=0.1)


def format_host(name, number, settings=""):
    return format_entry("host", settings, name=name, address=f"127.0.1.{number}")


def format_network(name, vni, settings=""):
    return format_entry("network", settings, name=name, vni=vni)


def format_vm(name, network, host, number, settings=""):
    """A VM with a TAP port whose interface has the VM's name."""
    return format_entry("vm", settings, name=name, network=network, host=host,
                        mac=format_mac(number), port="tap", interface=name)


class Guest(harness.PortGuest):
    def __init__(self, interface, number):
        run_command("ip", "link", "set", "dev", interface, "up")
        super().__init__(interface, harness.make_mac(number))


def count_delivered_frames(source, destination, frame_count=50, timeout=2, frame_size=64):
    first_number = int.from_bytes(os.urandom(3), "big")
    missing = set(range(first_number, first_number + frame_count))
    try:
        for number in sorted(missing):
            source.send_frame(destination.mac, number, frame_size)
            time.sleep(0.002)
        while missing and (number := destination.receive_number(timeout)) is not None:
            missing.discard(number)
    except OSError:
        pass  # A deleted device neither sends nor receives.
    return frame_count - len(missing)


class ControlFleet(harness.BaseFleet):
    is_in_memory = False
    script_timeout_s = 110
    controller_count = 2
    listen_address = "0.0.0.0"
    etcd_peer_endpoint = "127.0.0.1:2380"
    # The packaged service has a state directory. Without it, only the hosts reveal a restore.
    has_controller_state = False

    def __init__(self, directory):
        super().__init__(directory)
        run_command("mount", "-t", "sysfs", "sysfs", "/sys")
        self.underlay = harness.LoopbackUnderlay(self)
        self.create_credentials()

    def start_etcd(self):
        super().start_etcd()
        wait_until(lambda: self.run_etcdctl("get", "key", check=False).returncode == 0,
                   "etcd answers")

    def start_etcd_cluster(self):
        """Member N of `etcd_members` has the address 127.0.3.(N + 1)."""
        addresses = {f"etcd-{index}": f"127.0.3.{index + 1}" for index in range(3)}
        peer_endpoints = {name: f"{address}:2380" for name, address in addresses.items()}
        self.etcd_members = [
            harness.EtcdMember(self.underlay, name, f"{address}:2379", peer_endpoints).start()
            for name, address in addresses.items()
        ]
        self.etcd_endpoints = [member.endpoint for member in self.etcd_members]
        wait_until(lambda: self.run_etcdctl("endpoint", "health", check=False).returncode == 0,
                   "every etcd member answers")

    def launch_controller(self, index):
        state_directory = self.directory / f"controller-{index}"
        state_directory.mkdir(exist_ok=True)
        options = ["--state-directory", state_directory] if self.has_controller_state else []
        self.start_controller(index, waits=False, options=options)

    def launch_controllers(self):
        for index in range(self.controller_count):
            self.launch_controller(index)

    def start_control_plane(self):
        self.start_etcd()
        self.launch_controllers()

    def list_endpoints(self, address, replicas):
        return [f"{address}:{7400 + index}" for index in replicas or range(self.controller_count)]

    def start_host(self, name, number, build="overlayd", arguments=(), underlay_mtu=1600,
                   replicas=None):
        """Replaces an earlier host `name`, whose files stay. Does not wait for overlayd."""
        self.create_credentials("--host", name)
        self.hosts = [host for host in self.hosts if host.name != name]
        host = self.add_host(number, name=name, extra_keys=f"underlay_mtu = {underlay_mtu}",
                             endpoints=self.list_endpoints(f"127.0.2.{number}", replicas))
        host.start_daemon(*arguments, build=build, waits=False)

    def get_host_stage(self, name):
        return self.get_host(name).get_status()["assignment"]["stage"]

    def disconnect_hosts(self, *names):
        """Only `names` are cut off from the controllers. Tunnel traffic is not affected."""
        self.underlay.set_rules(*(
            f"ip daddr 127.0.2.{self.get_host(name).index} meta l4proto tcp reject with tcp reset"
            for name in names))

    def get_ctl_command(self, *arguments, replicas=None):
        return [self.bin_directory / "overlayctl", "--controller",
                ",".join(self.list_endpoints("127.0.0.1", replicas)), "--credentials",
                self.credentials / "operator", *map(str, arguments)]

    def run_overlayctl(self, *arguments, check=True, timeout=20, is_quiet=False, replicas=None):
        """Prints the command and its output, unless `is_quiet`."""
        result = run_command(
            *self.get_ctl_command("--timeout", timeout, *arguments, replicas=replicas),
            check=False, cwd=self.directory, timeout_s=timeout + 40)
        command = " ".join(map(str, arguments))
        if not is_quiet:
            print(f"$ overlayctl {command}  # exit status {result.returncode}\n{result.output}",
                  end="")
        if check and result.returncode != 0:
            raise SetupError(f"overlayctl {command} exited {result.returncode}: {result.stderr}")
        return result

    def export_inventory(self, *arguments):
        return self.run_overlayctl("export", *arguments, is_quiet=True).stdout

    def add_vm(self, name, network, host, number, *arguments, **options):
        return self.run_overlayctl(
            "vm", "add", name, "--network", network, "--host", host, "--mac", format_mac(number),
            "--port", "tap", "--interface", name, *arguments, **options)

    def get_status(self):
        """The result is empty while no controller answers."""
        result = self.run_overlayctl("--json", "status", check=False, is_quiet=True)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def get_host_states(self):
        return {host["name"]: host for host in self.get_status().get("hosts", [])}
