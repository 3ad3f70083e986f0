"""A fleet in which one host is a Debian 12 virtual machine that runs the package under systemd.

etcd, the controller and the second host run outside it. The disk image is built once, with
mmdebstrap, and kept in PACKAGE_IMAGE_DIRECTORY. No run writes to it.
"""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from harness import (BIN_DIRECTORY, CONTROLLER_ADDRESS, Fleet, Layout, LinuxGuest, SetupError,
                     SwitchedUnderlay, get_fleet_directory, poll_until, run_command, run_isolated,
                     wait_until)

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
IMAGE_DIRECTORY = Path(os.environ.get("PACKAGE_IMAGE_DIRECTORY", "build/package-image")).resolve()
MACHINE_ADDRESS = "192.0.2.1"
GUEST_MAC, GUEST_ADDRESS = "52:54:00:00:01:01", "10.100.0.101"
SOURCES = """deb http://deb.debian.org/debian bookworm main
deb http://deb.debian.org/debian-security bookworm-security main
"""
PACKAGES = """linux-image-6.12-cloud-amd64 systemd-sysv udev dbus ethtool iproute2 iputils-ping jq
    kmod nftables iptables ifupdown libvirt-daemon-system libvirt-clients qemu-system-x86 procps
    python3 tcpdump libabsl20220623 libbpf1 libc-ares2 libcpp-httplib0.11 libfmt9 libgrpc++1.51
    libnl-route-3-200 libprometheus-cpp-core1.0 libprotobuf32 libpugixml1v5 libre2-9 libsodium23
    libspdlog1.10 libtomlplusplus3 libxxhash0 libyaml-cpp0.7""".split()
IMAGE_FILES = {
    "etc/hostname": "h1\n",
    "etc/hosts": "127.0.0.1 localhost h1\n",
    "etc/network/interfaces": f"""auto lo eth0 br100
iface lo inet loopback
iface eth0 inet static
  address {MACHINE_ADDRESS}/24
  mtu 1600
iface br100 inet manual
  pre-up ip link add br100 type bridge mcast_snooping 0
  pre-up ip link add vxlan100 mtu 1500 master br100 type vxlan id 100 dstport 4789 \\
    local {MACHINE_ADDRESS}
  pre-up bridge fdb append 00:00:00:00:00:00 dev vxlan100 dst 192.0.2.2
  up ip link set vxlan100 up
""",
    "etc/sysctl.d/no-ipv6.conf": "net.ipv6.conf.default.disable_ipv6 = 1\n",
    "etc/systemd/system/test-commands.service": """[Unit]
DefaultDependencies=no
[Service]
ExecStart=/usr/bin/python3 -I /test-commands.py
Restart=always
RestartSec=1
KillMode=process
""",
    "test-commands.py": """import json, subprocess
with open("/dev/ttyS1", "rb") as requests, open("/dev/ttyS1", "w") as replies:
    subprocess.run(["stty", "raw", "-echo"], stdin=requests)
    print(json.dumps({"status": "booted"}), file=replies, flush=True)
    for line in requests:
        result = subprocess.run(["bash", "-ec", json.loads(line)], stdin=subprocess.DEVNULL,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        reply = {"status": result.returncode, "output": result.stdout.decode(errors="replace")}
        print(json.dumps(reply), file=replies, flush=True)
""",
}
GUEST_SCRIPT = f"""#!/bin/sh -e
ip netns add guest
ip link add tap101i0 address fe{GUEST_MAC[2:]} type veth peer eth0 address {GUEST_MAC} netns guest
ip -n guest address add {GUEST_ADDRESS}/24 dev eth0
ip -n guest link set eth0 up
ip link set tap101i0 master br100 up
ip netns exec guest ping -c 1 -W 1 10.100.0.1 >/dev/null || true
"""
DOMAIN_XML = """<domain type="qemu"><name>guest</name><memory unit="MiB">16</memory>
<os><type arch="x86_64" machine="pc">hvm</type></os><devices>
<controller type="usb" model="none"/><memballoon model="none"/>{interface}</devices></domain>"""
INTERFACE_XML = f"""<interface type="bridge"><source bridge="br100"/><mac address="{GUEST_MAC}"/>
<model type="virtio"/><rom enabled="no"/></interface>"""


def write_image(root):
    for name, text in IMAGE_FILES.items():
        (root / name).write_text(text)
    run_command("systemctl", f"--root={root}", "add-wants", "sysinit.target",
                "test-commands.service")
    run_command("systemctl", f"--root={root}", "mask", "serial-getty@ttyS0.service",
                "getty.target", "apt-daily.timer", "apt-daily-upgrade.timer", "e2scrub_all.timer",
                "e2scrub_reap.service", "systemd-journal-flush.service")
    for name in ("vmlinuz", "initrd.img"):
        shutil.copy(root / name, IMAGE_DIRECTORY / name)
    run_command("mke2fs", "-Fq", "-t", "ext4", "-d", root, IMAGE_DIRECTORY / "disk.tmp", "3G")
    (IMAGE_DIRECTORY / "disk.tmp").rename(IMAGE_DIRECTORY / "disk.img")


def build_image(_directory):
    IMAGE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(IMAGE_DIRECTORY / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if (IMAGE_DIRECTORY / "disk.img").exists():
            return
        with tempfile.TemporaryDirectory() as directory:
            os.chmod(directory, 0o755)
            run_command("mmdebstrap", "--variant=apt", "--dpkgopt=force-unsafe-io",
                        f"--include={','.join(PACKAGES)}", "bookworm", f"{directory}/root", "-",
                        input_text=SOURCES, timeout_s=1200)
            write_image(Path(directory) / "root")


def build_package(path, bin_directory=BIN_DIRECTORY, source_directory=PROJECT_DIRECTORY):
    """Packs the files that cpack packs for a host, so that no build directory is needed."""
    root = path.with_suffix("")
    patterns_by_directory = {
        "DEBIAN": ["packaging/debian/*"],
        "usr/lib/systemd/system": ["packaging/systemd/*"],
        "usr/share/overlay": ["src/adopt/enable-host", "src/adopt/libvirt-hook",
                              "packaging/examples/adoption.conf"],
        "usr/bin": [], "usr/lib/sysusers.d": [],
    }
    for directory, patterns in patterns_by_directory.items():
        (root / directory).mkdir(parents=True)
        for source in (match for pattern in patterns for match in source_directory.glob(pattern)):
            os.chmod(shutil.copy(source, root / directory), 0o644 if source.suffix else 0o755)
    shutil.copy(source_directory / "packaging/sysusers.conf",
                root / "usr/lib/sysusers.d/overlay.conf")
    for name in ("overlayd", "overlay-adopt"):
        run_command("strip", "-o", root / "usr/bin" / name, bin_directory / name)
    (root / "DEBIAN/control").write_text(
        "Package: overlay\nVersion: 1\nArchitecture: amd64\nMaintainer: Overlay project\n"
        "Description: Overlay\n")
    run_command("dpkg-deb", "-Znone", "--build", root, path)


class Machine:
    """The host h1. Commands reach it through its second serial port."""

    name = "h1"

    def __init__(self, fleet):
        """Each package in the fleet's directory is copied to the machine's root directory."""
        self.fleet = fleet
        archive_path, socket_path = fleet.directory / "packages.tar", fleet.directory / "serial"
        build_package(fleet.directory / "overlay.deb")
        run_command("sh", "-c", f"tar -cf {archive_path} *.deb", cwd=fleet.directory)
        fleet.underlay.run_shell(
            "ip tuntap add h1-eth0 mode tap; ip link set h1-eth0 mtu 1600 master switch up")
        with socket.create_server(str(socket_path), family=socket.AF_UNIX) as server:
            self.process = fleet.underlay.start_process(
                "console", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-smp", 2,
                "-m", 2048, "-machine", "pc,accel=tcg", "-kernel", IMAGE_DIRECTORY / "vmlinuz",
                "-initrd", IMAGE_DIRECTORY / "initrd.img", "-append",
                "root=/dev/vda rw console=ttyS0 quiet net.ifnames=0 mitigations=off no_timer_check",
                "-drive", f"file={IMAGE_DIRECTORY}/disk.img,format=raw,if=virtio,snapshot=on",
                "-drive", f"file={archive_path},format=raw,if=virtio,readonly=on",
                "-nic", "tap,ifname=h1-eth0,script=no,downscript=no,model=virtio-net-pci",
                "-device", "virtio-rng-pci", "-serial", "file:/dev/stdout",
                "-serial", f"unix:{socket_path}", stdin=subprocess.DEVNULL)
            server.settimeout(30)
            self._stream = server.accept()[0].makefile("rw", errors="replace")
        self._wait_for_boot()
        self.run_shell(
            "tar -C / -xf /dev/vdb; systemctl start multi-user.target; dpkg -i /overlay.deb")

    def _wait_for_boot(self):
        if not any('"booted"' in line for line in self._stream):
            raise SetupError("QEMU has exited before the boot")

    def run_script(self, script):
        """Returns the exit status and the output."""
        print(json.dumps(script), file=self._stream, flush=True)
        reply = json.loads(self._stream.readline())
        return reply["status"], reply["output"]

    def run_shell(self, script):
        status, output = self.run_script(script)
        if status != 0:
            raise SetupError(f"`{script}` exited {status}: {output}")
        return output

    def write_file(self, path, text, mode="644"):
        self.run_shell(f"install -D -m {mode} <(cat <<'END'\n{text}\nEND\n) {path}")

    def reboot_machine(self):
        """Returns early in the next boot, before the network has started."""
        print(json.dumps("systemctl reboot"), file=self._stream, flush=True)
        self._wait_for_boot()

    def get_unit_state(self, unit):
        return self.run_script(f"sleep 1; systemctl is-active {unit}")[1].strip()

    def wait_for_unit(self, unit, state="active", timeout_s=120):
        wait_until(lambda: self.get_unit_state(unit) == state, f"{unit} is {state}", timeout_s)

    def get_owner(self):
        return json.loads(self.run_shell("overlay-adopt --json status"))["owner"]

    def start_namespace_guest(self):
        self.write_file("/start-guest", GUEST_SCRIPT, "755")
        self.run_shell("/start-guest")

    def start_domain(self, has_interface=True):
        """Starts a libvirt domain without an operating system, now and at each boot."""
        self.write_file("/guest.xml", DOMAIN_XML.format(interface=INTERFACE_XML * has_interface))
        self.run_shell("virsh 'define /guest.xml; autostart guest; start guest'; "
                       "systemctl mask --now libvirt-guests")

    def has_running_domain(self, timeout_s):
        script = "sleep 2; grep -qs 'domstatus state=.running' /run/libvirt/qemu/guest.xml"
        return poll_until(lambda: self.run_script(script)[0] == 0, timeout_s)


class PackageFleet(Fleet):
    def create_machine(self):
        """Boots h1 and installs the package. h2 has the guest `peer_guest`. Neither has joined."""
        self.layout, self.underlay = Layout(), SwitchedUnderlay(self, 1600)
        self.create_credentials("--allow-join", "--host=h2",
                                f"--controller-name={CONTROLLER_ADDRESS}")
        self.start_etcd()
        self.start_controller()
        self.peer = self.host_type(self, 2)
        self.hosts = [self.peer]
        self.underlay.connect_host(self.peer)
        self.peer_guest = LinuxGuest(self.peer)
        self.peer.run_shell(
            f"bridge fdb append 00:00:00:00:00:00 dev vxlan100 dst {MACHINE_ADDRESS}")
        self.peer_guest.run_shell(f"ip neighbor add {GUEST_ADDRESS} lladdr {GUEST_MAC} dev eth0")
        self.apply_inventory()
        self.machine = Machine(self)
        return self.machine

    def format_join_command(self):
        return f"overlay-adopt join {self.run_overlayctl('host', 'token').stdout.strip()}"

    def join_machine(self):
        """Joins h1, whose guest must run."""
        self.machine.run_shell(self.format_join_command())
        wait_until(lambda: GUEST_MAC in self.run_overlayctl("export").stdout,
                   "the inventory has the guest of h1", 60)

    def adopt_machine(self):
        """Takes h1 to `switched` in a rollout. h2 stays on kernel VXLAN."""
        self.peer.start_agent()
        self.run_overlayctl("--timeout=100", "rollout", "start", "--bake=0s", "--wait")

    def deny_all_frames(self):
        self.run_overlayctl("network", "set", "vni-100", "--default=deny", "--wait")

    def can_reach_guest(self, timeout_s):
        return bool(poll_until(lambda: self.peer_guest.can_ping(GUEST_ADDRESS), timeout_s))


def run_package_scenario(scenario):
    """`scenario(fleet, is_control)` returns (has_bug, finding)."""

    def report_finding(is_control):
        has_bug, finding = scenario(PackageFleet(get_fleet_directory()), is_control)
        print(f"{'BUG' if has_bug else 'OK'}: {finding}")
        return int(has_bug)

    run_isolated(report_finding, download_files=build_image, timeout_s=390)
