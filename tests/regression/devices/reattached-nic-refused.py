#!/usr/bin/env python3
"""PT1: a vhost-user port must accept the guest to which its NIC has been moved.

A running guest's NIC is unplugged, and its VM is removed. A new VM with another name gets that MAC
address in the same network, and its guest starts. With --control, the first guest has exited.
"""

import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, run_isolated, wait_until
from qemu_vm import QemuVm, find_image_directory


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    guest = QemuVm(fleet, 1, 1)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1 before the unplugging")
    guest.execute_command("device_del", id="nic0")
    wait_until(lambda: not guest.execute_command("qom-list", path="/machine/peripheral/nic0")
               .get("return"), "the guest has released nic0")
    if "error" in (reply := guest.execute_command("netdev_del", id="net0")):
        raise SetupError(f"netdev_del failed: {reply}")
    if is_control:
        guest.process.kill()
        guest.process.wait()
    fleet.run_overlayctl_line("vm remove vm1 --wait")
    time.sleep(3)
    fleet.run_overlayctl_line(
        f"vm add successor --network a --host h1 --mac {format_mac(1)} --wait"
    )

    directory = find_image_directory(fleet)
    fleet.start_process(
        "successor", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-object",
        "memory-backend-memfd,id=memory,share=on,size=256M", "-machine",
        "pc,accel=tcg,memory-backend=memory", "-chardev",
        f"socket,id=port0,path={fleet.directory}/h1/run/ports/successor.sock,reconnect=1",
        "-netdev", "vhost-user,id=net0,chardev=port0", "-device",
        f"virtio-net-pci,netdev=net0,mac={format_mac(1)},romfile=,vectors=0", "-kernel",
        directory / "vmlinuz", "-initrd", directory / "initramfs.cpio", "-append",
        "console=ttyS0 quiet no_timer_check guest_address=10.0.0.1/24", "-serial", "null",
    )
    deadline = time.monotonic() + 30
    while not (reply_count := count_ping_replies(2, 1)) and time.monotonic() < deadline:
        time.sleep(0.5)
    print(f"{'OK' if reply_count else 'BUG'}: the new guest answered {reply_count} of 5 pings; "
          f"h1 has error {fleet.get_host(1).get_status()['error']!r}")
    return int(reply_count == 0)


run_isolated(run_test)
