"""A fleet of kernel VXLAN hosts on overlay-fabric, whose guests and operator keep a record."""

import contextlib
import fcntl
import itertools
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import uuid
from pathlib import Path

from harness import (BIN_DIRECTORY, BaseFleet, Controller, EtcdMember, FabricUnderlay, Host, Layout,
                     Namespace, SetupError, run_command, run_shell, wait_until)
from record_checker import Checker, Record

TUNSETIFF, TAP_FLAGS = 0x400454CA, 0x5002
# Checksums, and TCP and UDP segmentation for both IP versions.
TUNSETOFFLOAD, OFFLOAD_FLAGS = 0x400454D0, 0x67
LABEL_SIZE = 12
BROADCAST_MAC = b"\xff" * 6
MIGRATING_OUT_JOB = "<job type='none' async='migration out' phase='perform3' flags='0x1'/>"
MIGRATING_IN_JOB = "<job type='none' async='migration in' phase='prepare' flags='0x1'/>"
GATEWAY_ADDRESS, GATEWAY_MAC = "169.254.0.1", "02:00:a9:fe:00:01"


def compute_checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return (~total & 0xFFFF).to_bytes(2, "big")


def build_frames(source, destination, port, ip_size=100, version=4, protocol=17, vlan=0, tos=0,
                 fragment_size=0, has_options=False, group=None):
    """Returns (label_offset, ipv4_offset, frame) for each frame of one IP packet. `destination` is
    None for a broadcast or, with `group`, a multicast. `version` 0 selects a non-IP frame."""
    if destination:
        mac, ipv4, ipv6 = destination.mac, destination.ipv4, destination.ipv6
    elif version == 6:
        mac, ipv4, ipv6 = b"\x33\x33\0\0\0\x01", None, b"\xff\x02" + bytes(13) + b"\x01"
    elif group:
        mac, ipv4, ipv6 = b"\x01\x00\x5e\0\0" + bytes([group]), bytes([239, 0, 0, group]), None
    else:
        mac, ipv4, ipv6 = BROADCAST_MAC, b"\xff" * 4, None
    link = mac + source.mac + (struct.pack("!HH", 0x8100, vlan) if vlan else b"")
    filler = bytes(index * 7 % 251 | 1 for index in range(ip_size))
    if version == 0:
        return [(len(link) + 2, -1, link + b"\x88\xb5" + bytes(LABEL_SIZE) + filler[LABEL_SIZE:])]
    options = b""
    if has_options:
        options = b"\x01\x01\x01\x00" if version == 4 else bytes([protocol, 0, 1, 4, 0, 0, 0, 0])
    size = ip_size - (20 if version == 4 else 40) - len(options)
    header, checksum_offset = {
        17: (struct.pack("!HHHH", port, 9, size, 0), 6),
        6: (struct.pack("!HHIIHHHH", port, 9, 1, 1, 0x5018, 1000, 0, 0), 16),
        1: (struct.pack("!BBHHH", 8, 0, 0, port, 1), 2),
    }.get(protocol, (struct.pack("!HHII", port, 9, 0, 0), None))
    offsets = range(0, size, fragment_size or size)
    payload = bytearray(header + filler[len(header):size])
    for offset in offsets:
        start = offset or len(header)
        payload[start:start + LABEL_SIZE] = bytes(LABEL_SIZE)
    addresses = source.ipv4 + ipv4 if version == 4 else source.ipv6 + ipv6
    if checksum_offset:
        pseudo_header = b"" if protocol == 1 else addresses + struct.pack("!HH", protocol, size)
        payload[checksum_offset:checksum_offset + 2] = compute_checksum(pseudo_header + payload)
    frames = []
    for offset in offsets:
        part = bytes(payload[offset:offset + (fragment_size or size)])
        has_more = offset + len(part) < size
        if version == 4:
            flags = has_more << 13 | offset // 8 if fragment_size else 0x4000
            prefix = b"\x08\x00" + struct.pack(
                "!BBHHHBBH", 0x45 + len(options) // 4, tos, 20 + len(options) + len(part), 0, flags,
                64, protocol, 0) + addresses + options
        else:
            next_header, extension = (60, options) if options else (protocol, b"")
            if fragment_size:
                next_header, extension = 44, struct.pack("!BBHI", protocol, 0, offset | has_more, 7)
            prefix = b"\x86\xdd" + struct.pack("!IHBB", 6 << 28 | tos << 20, len(extension + part),
                                               next_header, 64) + addresses + extension
        frames.append((len(link + prefix) + (0 if offset else len(header)),
                       len(link) + 2 if version == 4 else -1, link + prefix + part))
    return frames


class RecordedHost(Host):
    """With `fleet.has_veth_uplinks`, a namespace of its own connects it to the fabric, so that a
    reboot can replace the host's namespace."""

    start_conditions = ("is_own", "is_live")

    def __init__(self, fleet, index):
        super().__init__(fleet, index)
        endpoints = fleet.endpoints[::1 if index % 2 else -1]
        self.write_config("underlay_mtu = 1600\n" + fleet.host_keys, endpoints=endpoints)
        self.libvirt_directory = self.directory / "libvirt"
        self.libvirt_directory.mkdir()
        self.wire = Namespace(fleet, f"wire{index}") if fleet.has_veth_uplinks else None
        self.lock = threading.Lock()
        self.uplink_mac = None
        self.is_rebooting = False

    def connect_wire(self):
        if self.uplink_mac is None:
            self.uplink_mac = json.loads(self.wire.run_shell("ip -j link show eth0"))[0]["address"]
            self.wire.run_shell("""ip address flush dev eth0
                ip link set eth0 address 02:00:00:00:ff:01
                ip link add switch mtu 1600 type bridge mcast_snooping 0
                ip link set switch addrgenmode none; ip link set switch up
                ip link set eth0 master switch""")
        self.wire.run_shell(f"""
            ip link add host mtu 1600 master switch type veth \
              peer eth0 mtu 1600 address {self.uplink_mac} netns {self.name}
            ip link set host addrgenmode none; ip link set host up""")
        self.run_shell(f"""ip link set eth0 addrgenmode none; ip link set eth0 up
            ip address add {self.address}/32 dev eth0
            ip neighbor add {GATEWAY_ADDRESS} lladdr {GATEWAY_MAC} dev eth0 nud permanent
            ip route add default via {GATEWAY_ADDRESS} dev eth0 onlink""")
        cpus = sorted(os.sched_getaffinity(0))
        self.wire.set_receive_cpu("host", cpus[self.index % len(cpus)])
        self.set_receive_cpu("eth0", cpus[self.index % len(cpus)])

    def list_agent_options(self):
        return ["--runtime-directory", self.runtime_directory, "--config", self.config_path,
                "--agent-directory", self.directory / "agent",
                "--libvirt-directory", self.libvirt_directory]

    def start_agent(self):
        self.agent = self.start_process("agent", BIN_DIRECTORY / "overlay-adopt", "agent",
                                        *self.list_agent_options())

    def start_process(self, log_name, *arguments, **options):
        return super().start_process(log_name, *arguments, start_new_session=True, **options)


class Port:
    """A TAP device with its hypervisor process and its libvirt domain."""

    def __init__(self, vm, host):
        self.vm, self.host = vm, host
        self.number = next(vm.fleet.port_numbers)
        self.name = f"vnet{self.number}"
        self.status_path = host.libvirt_directory / f"{vm.name}.xml"
        self.xml = f"""<domain type='kvm' id='{self.number}'><name>{vm.name}</name>
<uuid>{vm.uuid}</uuid><devices><interface type='bridge'><mac address='{vm.mac.hex(":")}'/>
<source bridge='br{vm.vni}'/><target dev='{self.name}'/><model type='virtio'/></interface>
</devices></domain>\n"""
        host.create_network(vm.vni)
        with host.enter_namespace():
            self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack(
            "16sH22x", self.name.encode(), TAP_FLAGS))
        if vm.has_offloads:
            fcntl.ioctl(self.descriptor, TUNSETOFFLOAD, OFFLOAD_FLAGS)
        self.hypervisor = host.start_process("hypervisor", "sleep", "infinity",
                                             pass_fds=[self.descriptor])
        run_command("ip", "-netns", host.name, "-batch", "-", input_text=(
            f"link set {self.name} address fe:{vm.mac[1:].hex(':')} mtu 1550 txqueuelen 4096 "
            f"addrgenmode none\nlink set {self.name} master br{vm.vni}\nlink set {self.name} up\n"))
        vm.fleet.add_event("port", vm=vm.index, port=self.number, host=host.index)

    def save_status(self, job="", state="state='running' reason='migrated'"):
        new_path = self.status_path.with_suffix(".new")
        new_path.write_text(f"<domstatus {state} pid='1'>\n{job}\n{self.xml}</domstatus>\n")
        new_path.rename(self.status_path)

    def run_hook(self, operation):
        return run_command("ip", "netns", "exec", self.host.name, BIN_DIRECTORY / "overlay-adopt",
                           "wait-for-ports", "--operation", operation,
                           *self.host.list_agent_options(), "--timeout", 10, input_text=self.xml,
                           check=False)

    def start_domain(self, job=""):
        """Calls the hook as libvirt does, and returns the error text if it fails."""
        result = self.run_hook("start")
        if result.returncode == 0:
            self.save_status(
                job, f"state='paused' reason='{'migration' if job else 'starting up'}'")
            result = self.run_hook("started")
        return result.output or "no output" if result.returncode else None

    def delete_port(self):
        os.close(self.descriptor)
        self.hypervisor.kill()
        self.hypervisor.wait()
        self.status_path.unlink(missing_ok=True)


class Vm:
    """VMs of different networks with the same `address_index` have the same addresses."""

    def __init__(self, fleet, vni, address_index, host, tags=None):
        self.fleet, self.vni, self.host, self.tags = fleet, vni, host, tags
        self.index = len(fleet.vms)
        self.name, self.uuid = f"vm{self.index}", uuid.UUID(int=self.index + 1)
        self.mac = bytes([0x52, 0x54, 0, 0, 0, address_index])
        self.ipv4 = bytes([10, 0, 0, address_index])
        self.ipv6 = b"\xfd" + bytes(14) + bytes([address_index])
        self.port, self.is_running, self.has_offloads = None, False, False
        self.lock = threading.Lock()
        fleet.vms.append(self)
        fleet.add_event("vm", vm=self.index, vni=vni, tags=tags, mac=self.mac.hex())

    def resume_guest(self, port, announces=True):
        self.port, self.host, self.is_running = port, port.host, True
        frame = (BROADCAST_MAC + self.mac + struct.pack("!HHHBBH", 0x8035, 1, 0x0800, 6, 4, 3)
                 + (self.mac + bytes(4)) * 2).ljust(60, b"\0")
        return self.fleet.call_recorder("run", self.index, port.number, port.descriptor,
                                        frame.hex() if announces else "")

    def start_guest(self, uses_hook=True):
        """Returns whether the hook has let the guest start."""
        port = Port(self, self.host)
        if uses_hook and (error := port.start_domain()):
            self.fleet.add_event("hook_failure", vm=self.index, host=self.host.index, error=error)
            port.delete_port()
            return False
        port.save_status(state="state='running' reason='booted'")
        self.fleet.add_event("start", self.resume_guest(port), vm=self.index, host=self.host.index)
        return True

    def stop_guest(self):
        self.is_running = False
        self.fleet.add_event("stop", self.fleet.call_recorder("stop", self.index), vm=self.index,
                             host=self.host.index)
        self.port.delete_port()

    def migrate_guest(self, host, downtime_s=0.05, copy_s=0.1, old_port_lifetime_s=0.3,
                      is_cancelled=False, on_prepared=lambda: None):
        """Returns whether the guest runs on `host`. With `is_cancelled`, the migration fails at
        the end of its downtime, and the guest resumes on the old host."""
        old_port = self.port
        with self.fleet.record_event("move", vm=self.index,
                                     hosts=[self.host.index, host.index]) as event:
            old_port.save_status(MIGRATING_OUT_JOB)
            new_port = Port(self, host)
            if error := new_port.start_domain(MIGRATING_IN_JOB):
                event["error"], is_cancelled = error, True
            else:
                on_prepared()
                time.sleep(copy_s)
                event["stop_ns"] = self.fleet.call_recorder("stop", self.index)
                time.sleep(downtime_s)
                event["resume_ns"] = self.resume_guest(old_port if is_cancelled else new_port,
                                                       not is_cancelled)
            event["is_cancelled"] = is_cancelled
            self.port.save_status()
            time.sleep(old_port_lifetime_s)
            (new_port if is_cancelled else old_port).delete_port()
        return not is_cancelled


class RecordedFleet(BaseFleet):
    host_type = RecordedHost
    has_local_underlay = False
    processes_mount_sysfs = True
    command_timeout_s = 120
    host_keys = ""
    has_veth_uplinks = False

    def __init__(self, directory):
        super().__init__(directory)
        self.layout = Layout(mtu=1550)
        self.events, self.vms, self.flows, self.services = [], [], [], {}
        self.owner_events = {}
        self.port_numbers = itertools.count(1)
        self._recorder_lock = threading.RLock()

    def add_event(self, event_type, start_ns=None, **keys):
        now_ns = time.monotonic_ns()
        event = {"type": event_type, "start_ns": start_ns or now_ns, "end_ns": now_ns, **keys}
        self.events.append(event)
        return event

    @contextlib.contextmanager
    def record_event(self, event_type, **keys):
        event = self.add_event(event_type, **keys)
        event["end_ns"] = 1 << 62
        try:
            yield event
        finally:
            event["end_ns"] = time.monotonic_ns()

    def create_fleet(self, host_count, path_delays_us=(50, 300, 1000, 2000), controller_count=1,
                     etcd_count=1):
        """Starts the underlay, the control plane and the recorder."""
        # `take-over` enables a service, which must not reach this machine's configuration.
        if os.path.isdir("/etc/systemd"):
            run_shell("mount -t tmpfs tmpfs /etc/systemd")
        program = os.environ.get("RECORDER_PROGRAM") or self.directory / "guests"
        compiler = None if os.path.exists(program) else subprocess.Popen(
            ["g++", "-std=c++20", "-O1", "-o", program, Path(__file__).with_name("guests.cc")])
        self.underlay = FabricUnderlay(self)
        controllers = {f"controller{index}": f"10.255.0.{index + 1}"
                       for index in range(controller_count)}
        members = {f"etcd{index}": f"10.255.1.{index + 1}" for index in range(etcd_count)}
        self.set_endpoints([f"{address}:7400" for address in controllers.values()])
        self.create_credentials(*(f"--host=h{index}" for index in range(host_count)))
        namespaces = {name: Namespace(self, name) for name in {**controllers, **members}}
        for index in range(host_count):
            self.add_host(index)
        addresses = {host.name: host.address for host in self.hosts}
        self.underlay.start_fabric(
            {**addresses, **controllers, **members, "operator": "10.255.2.1"},
            [{"delay_us": delay_us} for delay_us in path_delays_us],
            {host.name: {"namespace": f"/run/netns/{host.wire.name}"}
             for host in self.hosts if host.wire})
        for host in self.hosts:
            if host.wire:
                host.connect_wire()
        for name, address in members.items():
            self.services[name] = EtcdMember(
                namespaces[name], name, f"{address}:2379",
                {member: f"{peer}:2380" for member, peer in members.items()}).start()
        for name, address in controllers.items():
            (self.directory / name).mkdir()
            self.services[name] = Controller(
                namespaces[name], name, f"{address}:7400", self.credentials / "controller",
                [f"{member}:2379" for member in members.values()],
                options=["--etcd-plaintext", "--state-directory", self.directory / name]).start()
        self.wait_for_controller()
        if compiler and compiler.wait() != 0:
            raise SetupError("g++ cannot compile guests.cc")
        self._recorder = subprocess.Popen([program, self.directory], stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE, text=True, start_new_session=True)

    def start_hosts(self, network_keys, extra_entries=""):
        """Declares the hosts, the networks in `network_keys` (TOML lines by VNI) and the VMs that
        have a list of tags. Then starts the guests, overlayd and the agents."""
        entries = [f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\nmanaged = false\n'
                   "reports_ports = true" for host in self.hosts]
        entries += [f'[[network]]\nname = "net{vni}"\nvni = {vni}\n{keys}'
                    for vni, keys in network_keys.items()]
        entries += [
            f'[[vm]]\nname = "{vm.name}"\nnetwork = "net{vm.vni}"\nhost = "{vm.host.name}"\n'
            f'mac = "{vm.mac.hex(":")}"\nport = "adopted"\ntags = {vm.tags}'
            for vm in self.vms if vm.tags is not None]
        self.apply_text("\n".join(entries) + "\n" + extra_entries, "--accept-mtu-reduction")
        for host in self.hosts:
            for vni in sorted({vm.vni for vm in self.vms}):
                host.create_network(vni)
        for vm in self.vms:
            vm.start_guest(uses_hook=False)
        for host in self.hosts:
            host.start_daemon(waits=False)
            host.start_agent()
            threading.Thread(target=self._read_event_stream, args=[host], daemon=True).start()
        wait_until(lambda: self.run_overlayctl("export", check=False).stdout.count("[[vm]]")
                   >= len(self.vms), "the agents have reported all VMs")
        for host in self.hosts:
            wait_until(lambda: host.get_status().get("is_connected"), f"{host.name} is connected")

    def _read_event_stream(self, host):
        while True:
            with socket.socket(socket.AF_UNIX) as stream, contextlib.suppress(OSError):
                stream.connect(str(host.runtime_directory / "events.sock"))
                for line in stream.makefile("rb"):
                    if line.endswith(b"\n") and (event := json.loads(line))["type"] == "too_big":
                        label = bytes.fromhex(event["headers"]).partition(b"\xa7RCK")[2]
                        flow, number = struct.unpack_from("!HI", label)
                        self.add_event("too_big", flow=flow, number=number, mtu=event["ip_mtu"],
                                       is_suspected=bool(event.get("suspected")))
            time.sleep(0.05)

    def call_recorder(self, *words):
        """Returns the time at which the command has taken effect."""
        with self._recorder_lock:
            print(*words, file=self._recorder.stdin, flush=True)
            return int(self._recorder.stdout.readline())

    def add_flow(self, source, destination, rate_per_s, templates=((1, {}),), burst_size=1, name="",
                 segment_size=0, **options):
        """`templates` has a weight and options of build_frames() for each kind of packet."""
        with self._recorder_lock:
            flow = len(self.flows)
            self.flows.append((source, destination))
            for weight, template in templates:
                frames = build_frames(source, destination, 20000 + flow, **options, **template)
                self.call_recorder("template", flow, weight, *(
                    f"{label} {ipv4} {frame.hex()}" for label, ipv4, frame in frames))
            self.call_recorder("offload", flow, segment_size, 12)
            self.add_event("flow", flow=flow, source=source.index, name=name,
                           destination=destination and destination.index,
                           link_header_size=18 if options.get("vlan") else 14)
            self.call_recorder("rate", flow, source.index, rate_per_s, burst_size)
        return flow

    def stop_flow(self, flow):
        self.call_recorder("rate", flow, self.flows[flow][0].index, 0, 1)

    def run_operation(self, *arguments, timeout_s=30):
        """Runs overlayctl, and records the command with its answer."""
        with self.record_event("command", words=" ".join(map(str, arguments))) as event:
            result = self.run_overlayctl("--timeout", timeout_s, *arguments, check=False)
            event.update(status=result.returncode, output=result.output[-600:].strip())
        return result

    def change_owner(self, command, host, *arguments):
        """`command` is "take-over" or "hand-back"."""
        if command == "hand-back" and host in self.owner_events:
            self.owner_events.pop(host)["end_ns"] = time.monotonic_ns()
        with self.record_event(command, hosts=[host.index]) as event:
            result = host.run_adopt(command, "--config", host.config_path, "--timeout", 30,
                                    *arguments, check=False)
            event.update(status=result.returncode, output=result.output[-600:].strip())
        return result

    def adopt_hosts(self, hosts=None):
        for host in hosts or self.hosts:
            wait_until(lambda: self.change_owner("take-over", host).returncode == 0,
                       f"{host.name} is adopted")
            self.mark_adopted(host)

    def mark_adopted(self, host):
        self.owner_events[host] = self.add_event("owner", host=host.index)
        self.owner_events[host]["end_ns"] = 1 << 62

    def pause_process(self, process, duration_s):
        process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def apply_rule(self, event_type, effect, sources, destinations, is_two_way=True, **match):
        """Applies a rule of the fabric to the packets between the named endpoints."""
        with self.record_event(event_type, sources=sources, destinations=destinations,
                               is_two_way=is_two_way, effect=effect, match=match):
            rule_id = self.underlay.add_rule(effect, sources=sources, destinations=destinations,
                                             both_directions=is_two_way, **match)
            try:
                yield
            finally:
                self.underlay.remove_rule(rule_id)

    def reboot_host(self, host, down_s=2.5):
        """Replaces the host's namespace, and returns the VMs that it has stopped."""
        vms = [vm for vm in self.vms if vm.is_running and vm.host is host]
        host.wire.run_shell("ip link delete host")
        for pid in run_command("ip", "netns", "pids", host.name).stdout.split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        host.kill_daemon()
        for vm in vms:
            vm.stop_guest()
        run_command("ip", "netns", "delete", host.name)
        for name in ("run", "agent"):
            shutil.rmtree(host.directory / name, ignore_errors=True)
        time.sleep(down_s)
        host.create_namespace()
        host.run_overlayd("gate", check=False)
        host.connect_wire()
        vnis, host.vnis = host.vnis, set()
        for vni in sorted(vnis):
            host.create_network(vni)
        host.start_daemon(waits=False)
        host.start_agent()
        return vms

    def finish_record(self, drain_s=3, output_directory=None):
        """Stops the traffic, and returns the directory of the record."""
        for flow in range(len(self.flows)):
            self.stop_flow(flow)
        time.sleep(drain_s)
        self.call_recorder("quit", 0)
        (self.directory / "events.json").write_text(json.dumps(self.events))
        if output_directory:
            os.makedirs(output_directory, exist_ok=True)
            for host in self.hosts:
                (self.directory / f"{host.name}-status.txt").write_text(
                    json.dumps(host.get_status(), indent=1))
            for path in self.directory.iterdir():
                if path.suffix in (".bin", ".txt", ".log", ".json"):
                    shutil.copy(path, output_directory)
        return self.directory

    def judge_record(self, drain_s=2):
        """Ends the traffic, prints the timeline, and returns the checker with its violations."""
        checker = Checker(Record(self.finish_record(drain_s, os.environ.get("RECORD_DIRECTORY"))))
        checker.check_record()
        print(checker.format_timeline())
        return checker
