"""Host h1 of a DeviceFleet inside QEMU, for drivers that the machine's kernel may lack, such as
bonding."""

import os
import shutil
import subprocess
import uuid

from harness import BIN_DIRECTORY, SetupError, format_mac, run_shell, wait_until

INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox mkdir -p /busybox /dev /proc /sys /run /var/run /tmp
/bin/busybox --install -s /busybox
export PATH=/programs:/busybox
mount -t devtmpfs devtmpfs /dev && mount -t proc proc /proc && mount -t sysfs sysfs /sys
for module in /modules/*; do insmod "$module"; done
stty -echo
echo "guest ready"
exec dash
"""
# In dependency order.
MODULES = (
    "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci failover "
    "net_failover virtio_net tls bonding tun sch_tbf libcrc32c nfnetlink "
    "nf_tables"
)


def download_kernel(directory):
    """Downloads Debian's cloud kernel, unless KERNEL_PACKAGE_PATH names a package already.

    The image of tests/interop/guest/build-image lacks tun.ko.
    """
    if "KERNEL_PACKAGE_PATH" not in os.environ:
        run_shell(
            f"cd {directory}; apt-get download -qq $(apt-cache depends "
            "linux-image-cloud-amd64 | awk '/Depends: linux-image/ {print $2}'); "
            "mv ./*.deb kernel.deb"
        )
        os.environ["KERNEL_PACKAGE_PATH"] = f"{directory}/kernel.deb"


def unpack_kernel(directory):
    run_shell(
        f"""mkdir -p {directory}/package {directory}/root/modules; cd {directory}/package
        dpkg --extract {os.environ['KERNEL_PACKAGE_PATH']} .; mv boot/vmlinuz-* ../vmlinuz; index=10
        for module in {MODULES}; do
          cp $(find . -name $module.ko) ../root/modules/$index-$module.ko; index=$((index + 1))
        done; cd ..; rm -r package"""
    )


class QemuHost:
    """eth0 is on the control network. eth1 and eth2 are on the underlay and form bond0."""

    def __init__(self, fleet, bond_options, extra_programs=()):
        unpack_kernel(fleet.directory)
        self._config_path = fleet.directory / "h1/overlayd.toml"
        self._console_path = fleet.directory / "h1.console"
        root = fleet.directory / "root"
        programs = " ".join(
            [
                f"{BIN_DIRECTORY}/overlayd",
                *map(str, extra_programs),
                *map(shutil.which, ("dash", "ip", "tc", "ethtool", "ping")),
            ]
        )
        run_shell(
            f"""mkdir -p {root}/programs {root}/bin
            cp -L {programs} {root}/programs; cp /bin/busybox {root}/bin
            ldd {programs} | grep -v ':$' | grep -o '/[^ ]*' | sort -u |
                xargs cp --parents -L -t {root}
            cp -r --parents {fleet.directory}/h1 {fleet.directory}/credentials/hosts/h1 {root}"""
        )
        (root / "init").write_text(INIT_SCRIPT)
        run_shell(f"cd {root}; chmod +x init; find . | cpio --quiet -o -H newc > ../h1.cpio")
        network_arguments = []
        for index, bridge in enumerate(("control", "underlay", "underlay")):
            run_shell(
                f"ip tuntap add nic{index} mode tap; "
                f"ip link set nic{index} mtu 1600 master {bridge} up"
            )
            network_arguments += [
                "-netdev",
                f"tap,id=net{index},ifname=nic{index},script=no,downscript=no",
                "-device",
                f"virtio-net-pci,netdev=net{index},romfile=,guest_csum=off,"
                "guest_tso4=off,guest_tso6=off,guest_ecn=off,guest_ufo=off",
            ]
        self._process = fleet.start_process(
            "qemu", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-no-reboot", "-m",
            "768", "-machine", "pc,accel=tcg", "-cpu", "max", *network_arguments, "-kernel",
            fleet.directory / "vmlinuz", "-initrd", fleet.directory / "h1.cpio", "-append",
            "console=ttyS0 quiet panic=-1 no_timer_check", "-chardev",
            f"stdio,id=console,logfile={self._console_path}", "-serial", "chardev:console",
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True,
        )
        wait_until(
            lambda: self._console_path.exists() and "guest ready" in self._read_console(),
            "the host has booted",
            60,
        )
        self.run_shell(
            "ip link set lo up && ip link set eth0 up && " "ip address add 10.255.0.101/24 dev eth0"
        )
        run_shell("ip link delete uplink1")
        self.run_shell(
            f"ip link delete bond0; ip link add bond0 mtu 1600 type bond {bond_options} "
            "&& ip link set eth1 master bond0 && ip link set eth2 master bond0 && "
            "ip address add 192.0.2.1/24 dev bond0 && ip link set bond0 up && sleep 1"
        )

    def _read_console(self):
        return self._console_path.read_text(errors="replace")

    def run_shell(self, command):
        offset, token = len(self._read_console()), uuid.uuid4().hex[:8]
        print(f"{command}; echo {token}-$?.", file=self._process.stdin, flush=True)
        wait_until(
            lambda: "." in self._read_console().partition(token)[2], f"`{command}` has ended", 40
        )
        output, _, status = self._read_console()[offset:].partition(token)
        if not status.startswith("-0."):
            raise SetupError(f"`{command}` failed: {output}")
        return output

    def start_overlayd(self):
        """Also creates the guest namespace vm1."""
        self.run_shell(
            f"overlayd --config {self._config_path} > /tmp/log 2>&1 & "
            "until grep -q 'live with' /tmp/log; do kill -0 $! || break; sleep 0.2; done; "
            "cat /tmp/log; kill -0 $!"
        )
        self.run_shell(
            "ip netns add vm1 && ip link set tap1 netns vm1 && "
            f"ip -n vm1 link set tap1 address {format_mac(1)} up && "
            "ip -n vm1 address add 10.0.0.1/24 dev tap1 && "
            f"ip -n vm1 neighbor add 10.0.0.2 lladdr {format_mac(2)} dev tap1"
        )

    def read_status(self):
        return self.run_shell(f"overlayd --config {self._config_path} status")
