"""A Linux guest in QEMU with the settings of docs/qemu.md, under software emulation."""

import json
import re
import socket
import subprocess
import uuid
from pathlib import Path

from running_lab import BIN_DIRECTORY, TIMEOUT_S, wait_until

SOURCE_DIRECTORY = Path(__file__).parent
IMAGE_DIRECTORY = BIN_DIRECTORY.parent / "guest"
# Without KVM, QEMU 7.2 loses guest writes in a migration if the size is a multiple of 256 KiB,
# with any network backend (journal/real-guests.md).
MEMORY_KIB = 192 * 1024 + 8


def get_reconnect_option():
    output = subprocess.check_output(["qemu-system-x86_64", "--version"], text=True)
    version = tuple(map(int, re.search(r"version (\d+)\.(\d+)", output).groups()))
    return "reconnect-ms=1000" if version >= (9, 2) else "reconnect=1"


class QemuGuest:
    def __init__(self, lab, directory, vm_name, host, is_incoming=False, pair_count=1):
        subprocess.run(["flock", BIN_DIRECTORY, SOURCE_DIRECTORY / "guest" / "build-image",
                        IMAGE_DIRECTORY], check=True)
        vm = lab.info["vms"][vm_name]
        prefix = directory / uuid.uuid4().hex[:6]
        self._console_path, monitor_path = prefix.with_suffix(".log"), prefix.with_suffix(".qmp")
        self._migration_uri = f"unix:{prefix}.migration"
        if "interface" in vm:
            backend = ["-netdev", f"tap,id=net0,ifname={vm['interface']},script=no,downscript=no"]
        else:
            path = f"{lab.info['hosts'][host]['runtime_directory']}/ports/{vm_name}.sock"
            backend = ["-chardev", f"socket,id=port0,path={path},{get_reconnect_option()}",
                       "-netdev", f"vhost-user,id=net0,chardev=port0,queues={pair_count}"]
        self._process = lab.start_command(
            host, "qemu-system-x86_64", "-nodefaults", "-display", "none", "-no-reboot",
            "-object", f"memory-backend-memfd,id=memory,size={MEMORY_KIB}K,share=on",
            "-machine", "pc,accel=tcg,memory-backend=memory", *backend,
            # Without KVM, QEMU 7.2 crashes when a vhost-user guest unmasks an MSI-X vector.
            "-device", f"virtio-net-pci,netdev=net0,mac={vm['mac']},romfile=,vectors=0,"
            f"ctrl_guest_offloads=off,mq={'on' if pair_count > 1 else 'off'}",
            "-kernel", IMAGE_DIRECTORY / "vmlinuz", "-initrd", IMAGE_DIRECTORY / "initramfs.cpio",
            "-append", f"console=ttyS0 quiet panic=-1 no_timer_check guest_address={vm['ip']}/24",
            "-chardev", f"stdio,id=console,logfile={self._console_path}",
            "-serial", "chardev:console", "-qmp", f"unix:{monitor_path},server=on,wait=off",
            *(["-incoming", self._migration_uri] if is_incoming else []),
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(TIMEOUT_S)
        wait_until(lambda: connection.connect_ex(str(monitor_path)) == 0, "QEMU's monitor listens")
        self._monitor = connection.makefile("rw")
        self._execute_command("qmp_capabilities")
        if not is_incoming:
            self._wait_for_output("guest ready")

    def _wait_for_output(self, text):
        wait_until(lambda: text.encode() in self._console_path.read_bytes()
                   or self._process.poll() is not None, f"the guest prints '{text}'")
        assert self._process.returncode is None

    def run_shell(self, command):
        """Returns the console's output meanwhile."""
        offset, token = self._console_path.stat().st_size, uuid.uuid4().hex[:8]
        print(f"{command} && echo {token}-$?", file=self._process.stdin, flush=True)
        self._wait_for_output(f"{token}-0")
        return self._console_path.read_bytes()[offset:].decode()

    def has_offloads(self):
        return "tcp-segmentation-offload: on" in self.run_shell("ethtool -k eth0")

    def read_counters(self):
        """Those of the driver's queues, such as rx_queue_0_bytes, and those of ICMP and TCP."""
        output = self.run_shell("ethtool -S eth0 && cat /proc/net/snmp /proc/net/netstat")
        counters = dict(re.findall(r"(\w+_queue_\w+): (\d+)", output))
        rows = [row.split() for row in re.findall(r"^(?:Icmp|Tcp|TcpExt): (.*)", output, re.M)]
        for names, values in zip(rows[::2], rows[1::2]):
            counters.update(zip(names, values))
        return {name: int(value) for name, value in counters.items()}

    def count_echo_requests(self):
        """Those with a wrong checksum do not count."""
        self.run_shell("grep Icmp: /proc/net/snmp")
        names, values = re.findall(r"Icmp: (.*)", self._console_path.read_text())[-2:]
        return int(dict(zip(names.split(), values.split()))["InEchos"])

    def _execute_command(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor,
              flush=True)
        for reply in map(json.loads, self._monitor):
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]
        assert command == "quit", "QEMU has exited"

    def start_migration(self, destination):
        self._execute_command("migrate", uri=destination._migration_uri)

    def set_migration_bandwidth(self, kib_per_second):
        self._execute_command("migrate-set-parameters", **{"max-bandwidth": kib_per_second << 10})

    def get_memory_pass_number(self):
        """From 1. Requires that the guest still runs here."""
        statistics = self._execute_command("query-migrate")
        assert statistics["status"] in ("setup", "active")
        return statistics.get("ram", {}).get("dirty-sync-count", 0)

    def finish_migration(self):
        """Ends this QEMU afterwards, and returns its migration statistics."""
        wait_until(lambda: self._execute_command("query-migrate")["status"]
                   in ("completed", "failed"), "the migration has ended")
        statistics = self._execute_command("query-migrate")
        assert statistics["status"] == "completed", statistics
        self._execute_command("quit")
        return statistics


class EchoTransfer:
    """One TCP connection from a namespace VM to the guest. Every echoed byte is verified."""

    def __init__(self, lab, client, server, address=None):
        self._process = lab.start_command(
            client, "/usr/bin/python3", SOURCE_DIRECTORY / "tcp_echo_client.py",
            address or lab.info["vms"][server]["ip"], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)

    def read_verified_count(self):
        print(file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        assert line, "the TCP transfer has failed"
        return int(line)

    def wait_for_progress(self, byte_count=2_000_000):
        goal = self.read_verified_count() + byte_count
        wait_until(lambda: self.read_verified_count() > goal,
                   f"{byte_count} more bytes are verified")
