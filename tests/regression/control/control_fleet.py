"""A fleet of real etcd, overlay-controller and overlayd processes in private namespaces.

Host N has the underlay address 127.0.1.N and reaches the controllers at 127.0.2.N, so that
nftables can disconnect one host from the controllers. Guests are packet sockets on TAP ports.
"""
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
ETCD_ENDPOINT = "127.0.0.1:2379"
ETCD_PEER_URL = "http://127.0.0.1:2380"
ETHER_TYPE = 0x88B6
NAMESPACE_MARKER = "CONTROL_FLEET_DIRECTORY"


class SetupError(Exception):
    pass


def wait_until(condition, timeout=20, description=None):
    """Returns the last result of `condition`. Raises on a timeout if `description` is set."""
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    if not result and description:
        raise SetupError(f"timeout of {timeout} s while waiting until {description}")
    return result


def format_mac(number):
    return f"02:00:00:00:{number >> 8:02x}:{number & 255:02x}"


def format_host(name, number, settings=""):
    return f'[[host]]\nname = "{name}"\naddress = "127.0.1.{number}"\n{settings}\n'


def format_network(name, vni, settings=""):
    return f'[[network]]\nname = "{name}"\nvni = {vni}\n{settings}\n'


def format_vm(name, network, host, number, settings=""):
    """A VM with a TAP port whose interface has the VM's name."""
    return (
        f'[[vm]]\nname = "{name}"\nnetwork = "{network}"\nhost = "{host}"\n'
        f'mac = "{format_mac(number)}"\nport = "tap"\ninterface = "{name}"\n{settings}\n'
    )


class Guest:
    def __init__(self, interface, number):
        self.mac = bytes.fromhex(format_mac(number).replace(":", ""))
        subprocess.run(["ip", "link", "set", "dev", interface, "up"], check=True)
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self.socket.bind((interface, ETHER_TYPE))

    def send_frame(self, destination_mac, number, frame_size=64):
        header = destination_mac + self.mac + struct.pack("!HI", ETHER_TYPE, number)
        self.socket.send(header.ljust(frame_size, b"\0"))

    def receive_number(self, timeout):
        self.socket.settimeout(timeout)
        try:
            return struct.unpack_from("!I", self.socket.recv(10000), 14)[0]
        except OSError:
            return None


def count_delivered_frames(source, destination, frame_count=50, timeout=2, frame_size=64):
    first_number = int.from_bytes(os.urandom(3), "big")
    missing = set(range(first_number, first_number + frame_count))
    try:
        for number in sorted(missing):
            source.send_frame(destination.mac, number, frame_size)
            time.sleep(0.002)
    except OSError:
        return 0
    while missing and (number := destination.receive_number(timeout)) is not None:
        missing.discard(number)
    return frame_count - len(missing)


class Fleet:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.controller_count = 2
        self.controllers = {}
        # The packaged service has a state directory. Without it, only the hosts reveal a restore.
        self.has_controller_state = False
        self.hosts = {}
        self.host_numbers = {}
        self.etcd = None
        self.etcd_members = {}
        self.etcd_arguments = []
        self.etcd_endpoints = [ETCD_ENDPOINT]
        self.credentials = self.directory / "credentials"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.run_ctl("credentials", self.credentials, is_quiet=True)

    def start_process(self, name, command):
        with (self.directory / f"{name}.log").open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def run_etcdctl(self, *arguments, check=True):
        return subprocess.run(
            ["etcdctl", "--endpoints", ",".join(self.etcd_endpoints), *map(str, arguments)],
            env={**os.environ, "ETCDCTL_API": "3"},
            capture_output=True,
            text=True,
            check=check,
        )

    def start_etcd(self):
        self.etcd = self.start_process(
            "etcd",
            [
                "etcd",
                "--name",
                "member",
                "--data-dir",
                self.directory / "etcd",
                "--listen-client-urls",
                f"http://{ETCD_ENDPOINT}",
                "--advertise-client-urls",
                f"http://{ETCD_ENDPOINT}",
                "--listen-peer-urls",
                ETCD_PEER_URL,
                "--initial-advertise-peer-urls",
                ETCD_PEER_URL,
                "--initial-cluster",
                f"member={ETCD_PEER_URL}",
                *self.etcd_arguments,
            ],
        )
        wait_until(
            lambda: self.run_etcdctl("get", "key", check=False).returncode == 0,
            description="etcd answers",
        )

    def start_etcd_member(self, index):
        """Member `index` of three has the address 127.0.3.(index + 1)."""
        client_url, peer_url = (f"http://127.0.3.{index + 1}:{port}" for port in (2379, 2380))
        self.etcd_members[index] = self.start_process(
            f"etcd-{index}",
            [
                "etcd",
                "--name",
                f"member-{index}",
                "--data-dir",
                self.directory / f"etcd-{index}",
                "--listen-client-urls",
                client_url,
                "--advertise-client-urls",
                client_url,
                "--listen-peer-urls",
                peer_url,
                "--initial-advertise-peer-urls",
                peer_url,
                "--initial-cluster",
                ",".join(f"member-{other}=http://127.0.3.{other + 1}:2380" for other in range(3)),
                *self.etcd_arguments,
            ],
        )

    def start_etcd_cluster(self):
        self.etcd_endpoints = [f"127.0.3.{index + 1}:2379" for index in range(3)]
        for index in range(3):
            self.start_etcd_member(index)
        wait_until(
            lambda: self.run_etcdctl("endpoint", "health", check=False).returncode == 0,
            description="every etcd member answers",
        )

    def save_backup(self):
        self.run_etcdctl("snapshot", "save", self.directory / "backup.db")

    def destroy_etcd(self):
        self.etcd.kill()
        self.etcd.wait()
        shutil.rmtree(self.directory / "etcd")

    def restore_backup(self):
        self.run_etcdctl(
            "snapshot",
            "restore",
            self.directory / "backup.db",
            "--name",
            "member",
            "--data-dir",
            self.directory / "etcd",
            "--initial-advertise-peer-urls",
            ETCD_PEER_URL,
            "--initial-cluster",
            f"member={ETCD_PEER_URL}",
        )
        self.start_etcd()

    def start_controller(self, index):
        state_directory = self.directory / f"controller-{index}"
        state_directory.mkdir(exist_ok=True)
        self.controllers[index] = self.start_process(
            f"controller-{index}",
            [
                BIN_DIRECTORY / "overlay-controller",
                "--listen",
                f"0.0.0.0:{7400 + index}",
                "--credentials",
                self.credentials / "controller",
                *(["--state-directory", state_directory] if self.has_controller_state else []),
                *(f"--etcd={endpoint}" for endpoint in self.etcd_endpoints),
            ],
        )

    def start_controllers(self):
        for index in range(self.controller_count):
            self.start_controller(index)

    def kill_controllers(self):
        for process in self.controllers.values():
            process.kill()
            process.wait()

    def start_control_plane(self):
        self.start_etcd()
        self.start_controllers()

    def start_host(
        self, name, number, build="overlayd", arguments=(), underlay_mtu=1600, replicas=None
    ):
        self.run_ctl("credentials", self.credentials, "--host", name, is_quiet=True)
        self.host_numbers[name] = number
        (self.directory / name).mkdir(exist_ok=True)
        credentials = self.credentials / "hosts" / name
        endpoints = [
            f"127.0.2.{number}:{7400 + index}" for index in replicas or range(self.controller_count)
        ]
        self.get_config_path(name).write_text(
            f"""name = "{name}"
address = "127.0.1.{number}"
underlay_mtu = {underlay_mtu}
state_directory = "state"
runtime_directory = "run"
control_key_file = "{credentials}/control.key"
[controller]
endpoints = {json.dumps(endpoints)}
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
"""
        )
        self.hosts[name] = self.start_process(
            name, [BIN_DIRECTORY / build, "--config", self.get_config_path(name), *arguments]
        )

    def get_config_path(self, name):
        return self.directory / name / "overlayd.toml"

    def kill_host(self, name):
        self.hosts[name].kill()
        self.hosts[name].wait()

    def hand_over(self, name, build):
        previous = self.hosts[name]
        self.start_host(name, self.host_numbers[name], build, ["--handover"])
        if previous.wait(30) != 0:
            raise SetupError(f"the handover of {name} to {build} failed")

    def get_host_status(self, name):
        result = subprocess.run(
            [
                BIN_DIRECTORY / "overlayd",
                "--config",
                self.get_config_path(name),
                "status",
                "--json",
            ],
            capture_output=True,
            text=True,
            timeout=20,
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def get_host_stage(self, name):
        return self.get_host_status(name)["assignment"]["stage"]

    def set_filter_rules(self, *rules):
        """Replaces the nftables rules of the private network namespace."""
        text = (
            "flush ruleset\ntable inet faults {\nchain input {\n"
            "type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def disconnect_hosts(self, *names):
        """Only `names` are cut off from the controllers. Tunnel traffic is not affected."""
        self.set_filter_rules(
            *(
                f"ip daddr 127.0.2.{self.host_numbers[name]} meta l4proto tcp reject with tcp reset"
                for name in names
            )
        )

    def get_ctl_command(self, *arguments, replicas=None):
        endpoints = ",".join(
            f"127.0.0.1:{7400 + index}" for index in replicas or range(self.controller_count)
        )
        return [
            BIN_DIRECTORY / "overlayctl",
            "--controller",
            endpoints,
            "--credentials",
            self.credentials / "operator",
            *map(str, arguments),
        ]

    def run_ctl(self, *arguments, check=True, timeout=20, is_quiet=False, replicas=None):
        result = subprocess.run(
            self.get_ctl_command("--timeout", timeout, *arguments, replicas=replicas),
            capture_output=True,
            text=True,
            cwd=self.directory,
            timeout=timeout + 40,
        )
        command = " ".join(map(str, arguments))
        if not is_quiet:
            print(
                f"$ overlayctl {command}  # exit status {result.returncode}\n"
                f"{result.stdout}{result.stderr}",
                end="",
                flush=True,
            )
        if check and result.returncode != 0:
            raise SetupError(f"overlayctl {command} exited {result.returncode}: {result.stderr}")
        return result

    def apply_inventory(self, text, *arguments, **options):
        (self.directory / "fleet.toml").write_text(text)
        return self.run_ctl("apply", "fleet.toml", *arguments, **options)

    def export_inventory(self, *arguments):
        return self.run_ctl("export", *arguments, is_quiet=True).stdout

    def add_vm(self, name, network, host, number, *arguments, **options):
        return self.run_ctl(
            "vm",
            "add",
            name,
            "--network",
            network,
            "--host",
            host,
            "--mac",
            format_mac(number),
            "--port",
            "tap",
            "--interface",
            name,
            *arguments,
            **options,
        )

    def get_status(self):
        result = self.run_ctl("--json", "status", check=False, is_quiet=True)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def get_host_states(self):
        return {host["name"]: host for host in self.get_status().get("hosts", [])}


def run_test(test, timeout=110):
    """Runs test(fleet, is_control), which returns (has_bug, finding), in private namespaces."""
    if NAMESPACE_MARKER not in os.environ:
        with tempfile.TemporaryDirectory() as directory:
            subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env={**os.environ, NAMESPACE_MARKER: directory},
            )
            status_path = Path(directory) / "exit-status"
            exit_status = int(status_path.read_text()) if status_path.exists() else 2
        sys.exit(exit_status)

    def raise_timeout(*_):
        raise SetupError(f"the test exceeded {timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(timeout)
    directory = Path(os.environ[NAMESPACE_MARKER])
    try:
        subprocess.run(["mount", "-t", "sysfs", "sysfs", "/sys"], check=True)
        has_bug, finding = test(Fleet(directory), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        for path in sorted(directory.glob("*.log")):
            print(f"--- {path.name}", *path.read_text().splitlines()[-5:], sep="\n")
        print(f"SETUP FAILED: {error!r}")
        return
    print(("BUG: " if has_bug else "OK: ") + finding)
    (directory / "exit-status").write_text(str(int(has_bug)))
