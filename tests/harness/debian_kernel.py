"""Runs a command on Debian's cloud kernel under QEMU, for modules that this kernel lacks.

The guest's root is this machine's, read-only. The kernel package is downloaded and not installed.
"""

import os
import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from harness.namespace import BIN_DIRECTORY, SetupError, run_command, wait_until

PACKAGES = {"6.1": "linux-image-cloud-amd64", "6.12": "linux-image-6.12-cloud-amd64"}
BUILD_SCRIPT = """
package=$(apt-cache depends "$1" | awk '/Depends: linux-image/ {print $2}')
apt-get download -qq "$package"
dpkg --extract ./*.deb package
mkdir -p root/bin root/lib root/host
mv package/boot/vmlinuz-* vmlinuz
mv package/lib/modules root/lib || mv package/usr/lib/modules root/lib
find root -name '*.ko.xz' -exec xz --decompress {} +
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
ln -s /proc/self/fd/0 dev/stdin
mount -t tmpfs tmpfs run && mount -t tmpfs tmpfs var/tmp
mount --move . /
exec chroot . /bin/sh -c {command}
"""


def is_on_debian_kernel():
    return "IS_DEBIAN_KERNEL" in os.environ


def run_on_debian_kernel(arguments, modules=(), version="6.1", timeout_s=330):
    """Prints the console, and returns the command's exit status."""
    command_line = shlex.join([
        "env", "IS_DEBIAN_KERNEL=1", "TMPDIR=/var/tmp", f"PATH={os.environ['PATH']}",
        f"OVERLAY_BIN_DIRECTORY={BIN_DIRECTORY}", *map(str, arguments)])
    command = (f"cd {shlex.quote(os.getcwd())}; {command_line}; echo exit status $?; "
               "busybox poweroff -f")
    init_script = INIT_SCRIPT.format(modules=" ".join(modules), command=shlex.quote(command))
    for _ in range(2):
        with tempfile.TemporaryDirectory() as directory:
            console = boot_guest(Path(directory), init_script, PACKAGES[version], timeout_s)
        print(console)
        # With several CPUs, QEMU 7.2 can run a stale translation of code that Linux has patched.
        # Linux then panics at a breakpoint that is no longer in its memory.
        if "int3: 0000 [#1]" not in console or re.search("exit status|BUG|FAIL|Error", console):
            break
    status = re.search(r"^exit status (\d+)", console, re.MULTILINE)
    if not status:
        raise SetupError("the guest has stopped before the command ended")
    return int(status[1])


def boot_guest(directory, init_script, package, timeout_s):
    """Returns the console output once the guest has powered off."""
    (directory / "root").mkdir()
    (directory / "root/init").write_text(init_script)
    run_command("sh", "-ec", f"cd {directory}; {BUILD_SCRIPT}", "sh", package)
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
            input_text="", timeout_s=timeout_s).stdout
    except subprocess.TimeoutExpired as error:
        print((error.stdout or b"").decode(errors="replace"))
        raise
    finally:
        server.kill()
