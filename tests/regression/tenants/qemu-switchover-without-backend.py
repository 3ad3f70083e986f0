#!/usr/bin/env -S python3 -B
"""A QEMU guest must regain its network if the new host's overlayd crashes at the switchover.

overlayd is restarted at once, but the migration completes before QEMU's reconnection timer (1 s)
expires. With --control, QEMU has reconnected before the switchover. Needs the image in build/guest.
"""

import json
import socket
import subprocess
import time

from harness import BIN_DIRECTORY, IS_CONTROL, SetupError, run_command, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

IMAGE_DIRECTORY = BIN_DIRECTORY.parent / "guest"
GUEST_ADDRESS = "192.168.7.2"
PING_COUNT = 20


class QemuProcess:
    """Has the settings of docs/qemu.md for QEMU 7.2 without KVM."""

    def __init__(self, fleet, host, vm, *arguments):
        monitor_path = fleet.directory / f"{host}.qmp"
        socket_path = fleet.get_host(host).get_socket_path(vm["name"])
        self.process = subprocess.Popen(
            [
                "qemu-system-x86_64",
                "-nodefaults",
                "-display",
                "none",
                "-object",
                f"memory-backend-memfd,id=memory,size={192 * 1024 + 8}K,share=on",
                "-machine",
                "pc,accel=tcg,memory-backend=memory",
                "-chardev",
                f"socket,id=port0,path={socket_path},reconnect=1",
                "-netdev",
                "vhost-user,id=net0,chardev=port0",
                "-device",
                f"virtio-net-pci,netdev=net0,mac={vm['mac']},romfile=,vectors=0",
                "-kernel",
                IMAGE_DIRECTORY / "vmlinuz",
                "-initrd",
                IMAGE_DIRECTORY / "initramfs.cpio",
                "-append",
                f"console=ttyS0 quiet no_timer_check guest_address={GUEST_ADDRESS}/24",
                "-serial",
                "null",
                "-qmp",
                f"unix:{monitor_path},server=on,wait=off",
                *arguments,
            ],
            stderr=subprocess.DEVNULL,
        )
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(30)
        wait_until(lambda: connection.connect_ex(str(monitor_path)) == 0, "QEMU's monitor listens")
        self.monitor = connection.makefile("rw")
        self.execute_command("qmp_capabilities")

    def execute_command(self, command, **arguments):
        print(
            json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True
        )
        for reply in map(json.loads, self.monitor):
            if "return" in reply:
                return reply["return"]
            if "error" in reply:
                break
        raise SetupError(f"QEMU command {command} failed")

    def wait_for_migration(self, status):
        wait_until(
            lambda: self.execute_command("query-migrate")["status"] == status,
            f"the migration's status is {status}",
        )


def count_replies(request_count):
    return run_command(
        "ip",
        "netns",
        "exec",
        "client",
        "ping",
        "-c",
        request_count,
        "-i",
        0.2,
        "-W",
        1,
        GUEST_ADDRESS,
        check=False,
    ).output.count("bytes from")


def test_migration(fleet):
    vms = [make_vm("web", "h1", 1), make_vm("client", "h3", 2, interface="tap0")]
    fleet.apply_inventory([{"name": "blue", "vni": 100}], vms, "--wait")
    run_command("ip", "netns", "add", "client")
    run_command(
        "ip",
        "-n",
        "h3",
        "link",
        "add",
        "link",
        "tap0",
        "name",
        "guest0",
        "address",
        vms[1]["mac"],
        "netns",
        "client",
        "type",
        "macvlan",
    )
    run_command("ip", "-n", "client", "address", "add", "192.168.7.1/24", "dev", "guest0")
    run_command("ip", "-n", "client", "link", "set", "guest0", "up")
    source = QemuProcess(fleet, "h1", vms[0])
    wait_until(lambda: count_replies(1), "the guest answers", timeout_s=45)

    fleet.run_overlayctl("vm", "move", "web", "h2", "--wait")
    uri = f"unix:{fleet.directory}/migration"
    QemuProcess(fleet, "h2", vms[0], "-incoming", uri)
    source.execute_command(
        "migrate-set-capabilities",
        capabilities=[{"capability": "pause-before-switchover", "state": True}],
    )
    source.execute_command("migrate", uri=uri)
    source.wait_for_migration("pre-switchover")
    fleet.get_host("h2").kill_daemon()
    fleet.get_host("h2").start_daemon(waits=False)
    time.sleep(3 if IS_CONTROL else 0.1)
    source.execute_command("migrate-continue", state="pre-switchover")
    source.wait_for_migration("completed")
    source.process.kill()
    result = fleet.log_overlayctl("wait", "--moves", timeout_s=10)
    time.sleep(10)
    reply_count = count_replies(PING_COUNT)
    status = fleet.get_host("h2").get_status()
    return reply_count == 0 and not status.get("error"), (
        f"wait --moves exited {result.returncode}; 10 s later the guest answers {reply_count} of "
        f"{PING_COUNT} pings; h2 shows it as {status['ports'][0]['guest']}, with error "
        f"{status.get('error')!r}"
    )


run_scenario(test_migration, TenantFleet)
