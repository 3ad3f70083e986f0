"""Runs the calling script on Debian's cloud kernel under QEMU, for modules that this kernel lacks.

The guest's root is this machine's, read-only. The kernel package is downloaded and not installed.
"""

import os
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from adoption_fleet import run_command, wait_until

TIMEOUT_S = 330
BUILD_SCRIPT = """
package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ {print $2}')
apt-get download -qq "$package"
dpkg --extract ./*.deb package
mkdir -p root/bin root/lib root/host
mv package/boot/vmlinuz-* vmlinuz
mv package/lib/modules root/lib
cp /bin/busybox root/bin
chmod +x root/init
busybox depmod -b root "$(ls root/lib/modules)"
cd root
find . | cpio --quiet --create --format=newc >../initramfs.cpio
"""
INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in virtio_pci virtiofs tun veth vxlan br_netfilter ifb nf_tables nf_conntrack nft_ct \
  nft_meta_bridge nft_fwd_netdev nft_dup_netdev sch_ingress cls_bpf cls_u32 cls_matchall \
  act_mirred {modules}; do
  modprobe $module
done
mount -t virtiofs -o ro root /host
cd /host
mount -t devtmpfs devtmpfs dev && mount -t proc proc proc && mount -t sysfs sysfs sys
mount -t tmpfs tmpfs run && mount -t tmpfs tmpfs var/tmp
mount --move . /
exec chroot . /bin/sh -c {command}
"""


def run_on_debian_kernel(*modules):
    """Returns only in the guest. Otherwise exits with the script's status in the guest."""
    if "IS_DEBIAN_KERNEL" in os.environ:
        return
    arguments = shlex.join([
        "env", "IS_DEBIAN_KERNEL=1", "TMPDIR=/var/tmp", f"PATH={os.environ['PATH']}",
        f"OVERLAY_BIN_DIRECTORY={os.environ.get('OVERLAY_BIN_DIRECTORY', 'build/bin')}",
        sys.executable, "-B", *sys.argv])
    command = (f"cd {shlex.quote(os.getcwd())}; {arguments}; echo exit status $?; "
               "busybox poweroff -f")
    try:
        with tempfile.TemporaryDirectory() as directory:
            console = boot_guest(Path(directory), INIT_SCRIPT.format(
                modules=" ".join(modules), command=shlex.quote(command)))
        print(console)
        status = int(re.search(r"^exit status (\d+)", console, re.MULTILINE)[1])
    except Exception as error:
        print(f"SETUP FAILED: {error!r}")
        status = 2
    sys.exit(status)


def boot_guest(directory, init_script):
    """Returns the console output once the guest has powered off."""
    (directory / "root").mkdir()
    (directory / "root/init").write_text(init_script)
    run_command("sh", "-ec", f"cd {directory}; {BUILD_SCRIPT}")
    socket_path = directory / "virtiofs.sock"
    server = subprocess.Popen(
        ["/usr/lib/qemu/virtiofsd", f"--socket-path={socket_path}", "-o",
         "source=/,cache=always,sandbox=chroot,log_level=err"])
    try:
        wait_until(socket_path.exists, "virtiofsd listens")
        return run_command(
            "qemu-system-x86_64", "-nodefaults", "-display", "none", "-no-reboot", "-smp", 4,
            "-cpu", "max", "-object", "memory-backend-memfd,id=memory,share=on,size=2G",
            "-machine", "pc,accel=tcg,memory-backend=memory",
            "-chardev", f"socket,id=root,path={socket_path}",
            "-device", "vhost-user-fs-pci,chardev=root,tag=root",
            "-kernel", directory / "vmlinuz", "-initrd", directory / "initramfs.cpio",
            "-append", "console=ttyS0 quiet panic=-1 no_timer_check", "-serial", "stdio",
            input_text="", timeout_s=TIMEOUT_S).stdout
    finally:
        server.kill()
