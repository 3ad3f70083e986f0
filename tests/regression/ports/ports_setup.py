"""Hosts on one Ethernet segment, with vhost-user ports, TAP ports or kernel VXLAN."""

import contextlib
import json
import socket
import struct
import subprocess
import threading
import time
import uuid

import harness
from harness import BIN_DIRECTORY, format_entry, format_mac, open_socket, run_shell, wait_until
from harness.port_guest import SO_TIMESTAMPNS, receive_timed_message

NETWORK_VNIS = {"a": 100, "b": 200}
# Without KVM, QEMU 7.2 needs a size that is not a multiple of 256 KiB (docs/qemu.md).
QEMU_MEMORY_KIB = 192 * 1024 + 8


def format_vm(vm_number, host_number, network="a", port="vhost-user", **keys):
    if port == "tap":
        keys["interface"] = f"tap{vm_number}"
    return format_entry("vm", name=f"vm{vm_number}", network=network, host=f"h{host_number}",
                        mac=format_mac(vm_number), port=port, **keys)


class PortHost(harness.Host):
    common_uplink_keys = ""


class PortFleet(harness.Fleet):
    host_type = PortHost
    is_in_memory = True
    script_timeout_s = 145

    def create_port_hosts(self, host_count, mtu=1600, underlay=harness.SwitchedUnderlay):
        return self.create_hosts(host_count, underlay=underlay, mtu=mtu)

    def use_af_xdp(self, host, extra_keys=""):
        self.underlay.run_shell(f"ethtool -K {host.name}-eth0 tx off")
        host.write_config(extra_keys, 'type = "af-xdp"\ninterface = "eth0"')

    def declare_vms(self, vm_entries, network_keys="", unmanaged_hosts=()):
        entries = [format_entry("network", network_keys, name=name, vni=vni)
                   for name, vni in NETWORK_VNIS.items()]
        entries += [format_entry("host", name=host.name, address=host.address,
                                 managed=host not in unmanaged_hosts) for host in self.hosts]
        self.apply_text("".join([*entries, *vm_entries]), "--accept-mtu-reduction")

    def start_daemons(self, hosts=None):
        for host in hosts or self.hosts:
            host.start_daemon()

    def set_stage(self, stage):
        self.run_overlayctl("--timeout", 40, "stage", stage, "--all", "--wait",
                            "--accept-mtu-reduction")

    def attach_namespace(self, vm_number, host, mtu=1500):
        """Creates namespace vmN with 10.0.0.N on a macvlan device above the TAP port."""
        name = f"vm{vm_number}"
        run_shell(f"ip netns add {name}")
        host.run_shell(f"ip link set tap{vm_number} mtu {mtu}; "
                       f"ip link add link tap{vm_number} name eth0 netns {name} type macvlan")
        run_shell(f"ip link set lo up; ip link set eth0 address {format_mac(vm_number)} up; "
                  f"ip address add 10.0.0.{vm_number}/24 dev eth0; "
                  f"ip address add fd00::{vm_number}/64 dev eth0 nodad", name)


def wait_for_ping(source_number, destination_number):
    wait_until(lambda: "bytes from" in run_shell(f"ping -nc1 -W0.5 10.0.0.{destination_number}",
                                                 f"vm{source_number}", check=False),
               f"vm{source_number} reaches vm{destination_number}")


class DelayStream:
    """One numbered UDP flow between two namespaces. Arrival times come from the kernel."""

    def __init__(self, source_number, destination_number, interval_s=0.002, port=9000, size=100):
        self.sent_count, self.arrivals = 0, []
        self._is_sending = self._is_receiving = True
        self._receiver = open_socket(f"vm{destination_number}", socket.AF_INET, socket.SOCK_DGRAM)
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._receiver.bind(("", port))
        self._receiver.settimeout(0.1)
        self._sender = open_socket(f"vm{source_number}", socket.AF_INET, socket.SOCK_DGRAM)
        arguments = ((f"10.0.0.{destination_number}", port), interval_s, size)
        self._threads = [threading.Thread(target=self._send_datagrams, args=arguments, daemon=True),
                         threading.Thread(target=self._receive_datagrams, daemon=True)]
        for thread in self._threads:
            thread.start()

    def _send_datagrams(self, destination, interval_s, size):
        while self._is_sending:
            payload = struct.pack("<Qd", self.sent_count, time.time()).ljust(size, b"\0")
            with contextlib.suppress(OSError):
                self._sender.sendto(payload, destination)
            self.sent_count += 1
            time.sleep(interval_s)

    def _receive_datagrams(self):
        while self._is_receiving:
            with contextlib.suppress(TimeoutError):
                payload, arrival_time = receive_timed_message(self._receiver, 65536)
                number, send_time = struct.unpack_from("<Qd", payload)
                self.arrivals.append((number, arrival_time - send_time))

    def finish_stream(self, drain_s=0.5):
        self._is_sending = False
        self._threads[0].join()
        time.sleep(drain_s)
        self._is_receiving = False
        self._threads[1].join()
        self._receiver.close()
        return {**harness.count_faults(self.sent_count, [item[0] for item in self.arrivals]),
                "max_delay_ms": round(
                    1000 * max((item[1] for item in self.arrivals), default=0), 1)}


class QemuGuest:
    """The Linux guest of tests/interop, with the settings of docs/qemu.md."""

    def __init__(self, host, vm_number, pair_count=1, is_incoming=False, device_options=""):
        image_directory = BIN_DIRECTORY.parent / "guest"
        prefix = host.fleet.directory / uuid.uuid4().hex[:6]
        self._console_path = prefix.with_suffix(".console")
        self.migration_uri = f"unix:{prefix}.migration"
        self.process = host.start_process(
            f"qemu{vm_number}", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-object",
            f"memory-backend-memfd,id=memory,share=on,size={QEMU_MEMORY_KIB}K", "-machine",
            "pc,accel=tcg,memory-backend=memory", "-chardev",
            f"socket,id=port0,path={host.get_socket_path(f'vm{vm_number}')},reconnect=1", "-netdev",
            f"vhost-user,id=net0,chardev=port0,queues={pair_count}", "-device",
            f"virtio-net-pci,id=nic0,netdev=net0,mac={format_mac(vm_number)},romfile=,"
            f"vectors=0,ctrl_guest_offloads=off,mq={'on' if pair_count > 1 else 'off'}" +
            device_options, "-kernel", image_directory / "vmlinuz", "-initrd", image_directory /
            "initramfs.cpio", "-append",
            f"console=ttyS0 quiet no_timer_check guest_address=10.0.0.{vm_number}/24", "-chardev",
            f"stdio,id=console,logfile={self._console_path}", "-serial", "chardev:console", "-qmp",
            f"unix:{prefix}.qmp,server=on,wait=off", *
            (["-incoming", self.migration_uri] if is_incoming else []),
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(60)
        wait_until(lambda: connection.connect_ex(f"{prefix}.qmp") == 0, "QEMU's monitor listens")
        self._monitor = connection.makefile("rw")
        self.execute_command("qmp_capabilities")
        if not is_incoming:
            self.wait_for_boot(1)

    def read_console(self):
        return self._console_path.read_text(errors="replace")

    def wait_for_boot(self, boot_count):
        wait_until(lambda: self.read_console().count("guest ready") >= boot_count,
                   "the guest has booted", 60)

    def run_shell(self, command, timeout_s=60):
        offset, token = len(self.read_console()), uuid.uuid4().hex[:8]
        print(f"{command}; echo {token}-$((1+1))", file=self.process.stdin, flush=True)
        wait_until(lambda: f"{token}-2" in self.read_console(), f"`{command}` has ended", timeout_s)
        return self.read_console()[offset:]

    def read_counters(self):
        """Returns those of /proc/net/snmp and /proc/net/netstat, named as nstat names them."""
        output = self.run_shell("cat /proc/net/snmp /proc/net/netstat")
        rows = [line.split() for line in output.splitlines()
                if line.startswith(("Ip:", "Icmp:", "Tcp:", "Udp:", "TcpExt:"))]
        return {names[0][:-1] + name: int(value) for names, values in zip(rows[::2], rows[1::2])
                for name, value in zip(names[1:], values[1:])}

    def execute_command(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor,
              flush=True)
        for reply in map(json.loads, self._monitor):
            if "error" in reply:
                raise harness.SetupError(f"QMP command {command} failed: {reply}")
            if "return" in reply:
                return reply["return"]
        if command != "quit":
            raise harness.SetupError(f"QEMU exited during the QMP command {command}")

    def set_migration_bandwidth(self, kib_per_second):
        self.execute_command("migrate-set-parameters", **{"max-bandwidth": kib_per_second << 10})

    def get_memory_pass_number(self):
        statistics = self.execute_command("query-migrate")
        if statistics["status"] not in ("setup", "active"):
            raise harness.SetupError(f"the migration has the status {statistics['status']}")
        return statistics.get("ram", {}).get("dirty-sync-count", 0)

    def finish_migration(self):
        wait_until(lambda: self.execute_command("query-migrate")["status"]
                   in ("completed", "failed"), "the migration has ended", 60)
        if (status := self.execute_command("query-migrate")["status"]) != "completed":
            raise harness.SetupError(f"the migration has the status {status}")
        self.execute_command("quit")
