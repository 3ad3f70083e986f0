"""This machine's share of the fleet: the underlay, the hosts and the control plane."""

import asyncio
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
from pathlib import Path

from plan import (CONTROLLER_NAMES, ENVIRONMENT_CAUSES, ETCD_NAMES, FLOOD_SINK_COUNT,
                  PATH_DELAYS_US, TENANT_VNIS, UNDERLAY_MTU, VXLAN_OVERHEAD, get_host_address)

WORK_DIRECTORY = Path("/run/promise-check")
CREDENTIALS_DIRECTORY = WORK_DIRECTORY / "credentials"
CONTROLLERS = {name: f"10.255.0.{number}" for number, name in enumerate(CONTROLLER_NAMES, 1)}
CONTROLLER_ENDPOINTS = [f"{address}:7400" for address in CONTROLLERS.values()]
ETCD_MEMBERS = {name: f"10.255.1.{number}" for number, name in enumerate(ETCD_NAMES, 1)}
CONTROL_ADDRESSES = {**CONTROLLERS, **ETCD_MEMBERS, "operator": "10.255.2.1"}
GATEWAY_MAC = "02:00:a9:fe:00:01"
READY_TIMEOUT_S = 20
HOOK_TIMEOUT_S = 10
ADOPTED_RECEIVE_PORT = 14789
OPERATOR_OPTIONS = ("--controller", ",".join(CONTROLLER_ENDPOINTS),
                    "--credentials", CREDENTIALS_DIRECTORY / "operator")
OVERFLOW_SAMPLING_NS = 200_000_000
PROBE_PROGRAM = Path(__file__).resolve().with_name("environment_probes.py")


class FleetError(Exception):
    """An operation that the product's documents promise has failed."""


class CommandTimeoutError(FleetError):
    """The change of an `overlayctl` command was accepted, but is not yet in effect."""


def read_timeslice_counts(pid):
    timeslice_counts = {}
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            timeslice_counts[path] = int(path.read_text().split()[2])
    return timeslice_counts


def list_stopped_threads(pid):
    """SIGSTOP has no effect while the thread that takes it waits in the kernel, as for a lock."""
    thread_ids = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().rpartition(") ")[2].startswith("T"):
                thread_ids.append(int(path.parent.name))
    return thread_ids


def get_host_directory(host):
    return WORK_DIRECTORY / f"h{host}"


def get_runtime_directory(host):
    return get_host_directory(host) / "run"


def get_libvirt_directory(host):
    return get_host_directory(host) / "libvirt"


def list_adoption_options(host):
    return ["--runtime-directory", get_runtime_directory(host),
            "--config", get_host_directory(host) / "overlayd.toml"]


def list_agent_options(host):
    return [*list_adoption_options(host), "--agent-directory", get_host_directory(host) / "agent",
            "--libvirt-directory", get_libvirt_directory(host)]


def get_probe_addresses(machine_index):
    return {f"probe-{role}{machine_index}": f"10.254.{machine_index}.{number}"
            for number, role in enumerate(["send", "receive"], 1)}


def enter_namespace(name):
    """Also mounts that namespace's /sys."""
    return ["ip", "netns", "exec", name]


async def run_command(*arguments, input_text=""):
    """Returns the exit status and the output."""
    process = await asyncio.create_subprocess_exec(
        *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = (await process.communicate(input_text.encode()))[0]
    return process.returncode, output.decode().strip()


async def check_command(*arguments):
    status, output = await run_command(*arguments)
    if status != 0:
        raise FleetError(f"`{' '.join(map(str, arguments))}` exited with {status}: {output}")
    return output


class Fleet:
    def __init__(self, plan, machines, options):
        self.plan = plan
        self.machines = machines
        self.hosts = [host for host in plan.hosts if plan.get_machine_index(host) == machines.index]
        self.old_build_hosts = [host for host in self.hosts
                                if host % 2 == 1 and host in plan.vhost_hosts]
        self.events = []
        self.processes = {}
        self.options = options
        self._exit_watchers = {}
        self._numbers = itertools.count()
        self._fabric_lock = asyncio.Lock()

    def add_event(self, event_type, start_ns=None, **keys):
        """Logs an event that ends now."""
        end_ns = self.machines.get_time_ns()
        self.events.append({"type": event_type, "start_ns": start_ns or end_ns, "end_ns": end_ns,
                            **keys})

    def get_uplink(self, host):
        return "udp" if host in self.plan.kernel_hosts else self.options.uplink

    def _get_program(self, name):
        return self.options.bin_directory / name

    async def start_underlay(self):
        control_names = list(CONTROL_ADDRESSES) if self.machines.is_leader else []
        for name in [*(f"h{host}" for host in self.hosts), *control_names,
                     *get_probe_addresses(self.machines.index)]:
            await check_command("ip", "netns", "add", name)
        files = await self.machines.share_result("credentials", 0, self._create_credentials)
        for host in self.hosts:
            self._write_host_files(host, files[host])
        await self._start_fabric()
        await self._start_probes()
        await self._create_flood_sinks()
        await asyncio.gather(*map(self._create_bridges, self.plan.kernel_hosts))

    async def start_programs(self):
        await self.machines.share_result("control-plane", 0, self._start_control_plane)
        await asyncio.gather(*(self.start_host(host, is_old_build=host in self.old_build_hosts)
                               for host in self.hosts),
                             *map(self.start_agent, self.plan.kernel_hosts))

    async def _create_credentials(self):
        await check_command(self._get_program("overlayctl"), "credentials", CREDENTIALS_DIRECTORY,
                            "--host", ",".join(f"h{host}" for host in self.plan.hosts))
        return [{path.name: path.read_text()
                 for path in (CREDENTIALS_DIRECTORY / "hosts" / f"h{host}").iterdir()}
                for host in self.plan.hosts]

    def _write_host_files(self, host, credentials):
        directory = get_host_directory(host)
        get_runtime_directory(host).mkdir(parents=True)
        (directory / "state").mkdir()
        get_libvirt_directory(host).mkdir()
        for name in ("ca.pem", "certificate.pem", "key.pem", "control.key"):
            (directory / name).touch(0o600)
            (directory / name).write_text(credentials[name])
        uplink = {"udp": "", "af-xdp": f'interface = "eth0"\nnext_hop_mac = "{GATEWAY_MAC}"',
                  "vhost-user": f'socket_paths = ["{directory}/uplink.sock"]\n'
                                f'next_hop_mac = "{GATEWAY_MAC}"'}[self.get_uplink(host)]
        if host in self.plan.kernel_hosts:
            uplink = f"vxlan_receive_port = {ADOPTED_RECEIVE_PORT}"
        (directory / "overlayd.toml").write_text(f"""name = "h{host}"
address = "{get_host_address(host)}"
control_key_file = "control.key"
underlay_mtu = {UNDERLAY_MTU}
state_directory = "state"
runtime_directory = "run"
workers = {self.options.workers}
[controller]
endpoints = {json.dumps(CONTROLLER_ENDPOINTS[::1 if host % 2 else -1])}
ca_file = "ca.pem"
certificate_file = "certificate.pem"
key_file = "key.pem"
[uplink]
type = "{self.get_uplink(host)}"
{uplink}
""")

    async def _create_bridges(self, host):
        """Each network gets a bridge and a learning VXLAN device that floods to all such hosts."""
        for network, vni in TENANT_VNIS.items():
            batch_path = get_host_directory(host) / "bridge.batch"
            batch_path.write_text(f"""link add br-{network} type bridge mcast_snooping 0
link add vx-{network} mtu {UNDERLAY_MTU - VXLAN_OVERHEAD} master br-{network} type vxlan \
  id {vni} local {get_host_address(host)} dstport 4789
link set br-{network} addrgenmode none
link set vx-{network} addrgenmode none
link set br-{network} up
link set vx-{network} up
""")
            await check_command("ip", "-netns", f"h{host}", "-batch", batch_path)
            batch_path.write_text("".join(
                f"fdb append 00:00:00:00:00:00 dev vx-{network} dst {get_host_address(peer)}\n"
                for peer in self.plan.kernel_hosts if peer != host))
            await check_command("bridge", "-netns", f"h{host}", "-batch", batch_path)

    async def _create_flood_sinks(self):
        if (host := self.plan.flooders[0].host) in self.hosts:
            batch_path = WORK_DIRECTORY / "sinks.batch"
            batch_path.write_text("".join(
                f"tuntap add flood{index} mode tap\nlink set flood{index} addrgenmode none\n"
                f"link set flood{index} up\n" for index in range(2, 2 + FLOOD_SINK_COUNT)))
            await check_command("ip", "-netns", f"h{host}", "-batch", batch_path)

    async def _start_fabric(self):
        machines = self.machines
        endpoints = [{"name": f"h{host}", "address": get_host_address(host),
                      "machine_index": self.plan.get_machine_index(host)}
                     for host in self.plan.hosts]
        for host in self.hosts:
            if self.get_uplink(host) == "vhost-user":
                endpoints[host]["vhost_user_socket"] = f"{get_host_directory(host)}/uplink.sock"
        endpoints += [{"name": name, "address": address, "machine_index": 0}
                      for name, address in CONTROL_ADDRESSES.items()]
        endpoints += [{"name": name, "address": address, "machine_index": index}
                      for index in range(machines.count)
                      for name, address in get_probe_addresses(index).items()]
        for endpoint in endpoints:
            if endpoint["machine_index"] == machines.index:
                endpoint["namespace"] = f"/run/netns/{endpoint['name']}"
        config = {"version": 1, "seed": self.plan.seed, "mtu": UNDERLAY_MTU, "endpoints": endpoints,
                  "control_socket": f"{WORK_DIRECTORY}/fabric.sock",
                  "output_directory": str(WORK_DIRECTORY),
                  "paths": [{"delay_us": delay_us} for delay_us in PATH_DELAYS_US]}
        if machines.count > 1:
            config["machine_index"] = machines.index
            config["machines"] = [{"address": address, "port": machines.port + 1}
                                  for address in machines.addresses]
        config_path = WORK_DIRECTORY / "fabric.json"
        config_path.write_text(json.dumps(config))
        process = await self._spawn("fabric", [self._get_program("overlay-fabric"), "--config",
                                               config_path], stdout=subprocess.PIPE)
        if await process.stdout.readline() != b"ready\n":
            raise FleetError("overlay-fabric did not start; see fabric.log")
        self._fabric_streams = await asyncio.open_unix_connection(config["control_socket"])

    async def _start_probes(self):
        """The datagrams take the same fabric threads and machine links as the hosts' packets."""
        index = self.machines.index
        sender, receiver = get_probe_addresses(index)
        addresses = [get_probe_addresses(other)[f"probe-receive{other}"]
                     for other in range(self.machines.count)]
        for name, arguments in {
            "cpu-stop": [PROBE_PROGRAM, "cpus"],
            "rtnl": [PROBE_PROGRAM, "rtnl"],
            "cpu-wait": [self._get_program("overlay-scheduling-monitor"), "--output",
                         WORK_DIRECTORY / "cpu-wait.txt"],
            "underlay": [*enter_namespace(receiver), PROBE_PROGRAM, "receive"],
            "sender": [*enter_namespace(sender), PROBE_PROGRAM, "send", "--machine-index",
                       str(index), "--addresses", *addresses],
        }.items():
            path = os.devnull if name == "cpu-wait" else WORK_DIRECTORY / f"{name}.txt"
            with open(path, "w") as output:
                await self._spawn(f"probe-{name}", [
                    *arguments, f"--clock-offset-ns={self.machines.clock_offset_ns}"],
                    stdout=output)

    def list_environment_delays(self):
        return [{"type": "environment", "cause": cause, "start_ns": int(start), "end_ns": int(end),
                 "delay_ns": int(delay), "machines": [self.machines.index, *map(int, sender)]}
                for cause in ENVIRONMENT_CAUSES
                for start, end, delay, *sender in map(
                    str.split, (WORK_DIRECTORY / f"{cause}.txt").read_text().splitlines())]

    async def send_fabric_command(self, command, **keys):
        reader, writer = self._fabric_streams
        async with self._fabric_lock:
            writer.write(json.dumps({"command": command, **keys}).encode() + b"\n")
            reply = json.loads(await reader.readline())
        if not reply["ok"]:
            raise FleetError(f"overlay-fabric refused {command}: {reply['error']}")
        return reply

    async def _start_control_plane(self):
        await asyncio.gather(*map(self.start_control_node, ETCD_MEMBERS))
        await asyncio.gather(*map(self.start_control_node, CONTROLLERS))
        inventory_path = WORK_DIRECTORY / "inventory.toml"
        inventory_path.write_text(self.plan.format_inventory())
        await self.run_overlayctl("apply", inventory_path, "--accept-mtu-reduction")

    async def start_control_node(self, name):
        if name in ETCD_MEMBERS:
            url, peer_url = (f"http://{ETCD_MEMBERS[name]}:{port}" for port in (2379, 2380))
            arguments = ["etcd", "--name", name, "--data-dir", WORK_DIRECTORY / name,
                         "--logger", "zap", "--log-level", "warn", "--listen-client-urls", url,
                         "--advertise-client-urls", url, "--listen-peer-urls", peer_url,
                         "--initial-advertise-peer-urls", peer_url, "--initial-cluster",
                         ",".join(f"{member}=http://{address}:2380"
                                  for member, address in ETCD_MEMBERS.items())]
        else:
            (WORK_DIRECTORY / name).mkdir(exist_ok=True)
            arguments = [self._get_program("overlay-controller"), "--etcd",
                         ",".join(f"{address}:2379" for address in ETCD_MEMBERS.values()),
                         "--state-directory", WORK_DIRECTORY / name,
                         "--etcd-plaintext", "--listen", f"{CONTROLLERS[name]}:7400",
                         "--credentials", CREDENTIALS_DIRECTORY / "controller"]
        await self._start_service(name, arguments)

    async def try_overlayctl(self, *arguments, timeout_s=30):
        """Returns the exit status and the output."""
        return await self._run_operator_command("operator", "overlayctl", *arguments,
                                                "--timeout", str(timeout_s))

    async def try_owner_change(self, command, host):
        """Runs `take-over` or `hand-back`, and returns the exit status and the output."""
        return await self._run_operator_command(
            f"h{host}", "overlay-adopt", command, "--host", f"h{host}",
            *list_adoption_options(host), "--timeout", "30")

    async def run_libvirt_hook(self, host, operation, domain_xml):
        """Returns the exit status and the output."""
        return await run_command(
            *enter_namespace(f"h{host}"), self._get_program("overlay-adopt"), "wait-for-ports",
            "--operation", operation, *list_agent_options(host), "--timeout", str(HOOK_TIMEOUT_S),
            input_text=domain_xml)

    async def _run_operator_command(self, namespace, program, *arguments):
        start_ns = self.machines.get_time_ns()
        status, output = await run_command(*enter_namespace(namespace), self._get_program(program),
                                           *arguments, *OPERATOR_OPTIONS)
        with (self.options.output_directory / "operator.log").open("a") as log:
            print(start_ns, self.machines.get_time_ns(), program, *arguments, f"-> {status}",
                  "" if arguments[0] == "export" and status == 0 else output, file=log)
        return status, output

    async def run_overlayctl(self, *arguments):
        """Repeats a command that found no controller, which may or may not have taken effect."""
        for _ in range(5):
            status, output = await self.try_overlayctl(*arguments)
            if status == 0:
                return output
            if status != 1:
                break
            await asyncio.sleep(1)
        error_type = CommandTimeoutError if "not in effect within" in output else FleetError
        raise error_type(f"`overlayctl {' '.join(map(str, arguments))}` exited with {status}: "
                         f"{output}")

    async def start_host(self, host, *arguments, is_old_build=False):
        program = self._get_program("overlayd-vxlan" if is_old_build else "overlayd")
        if is_old_build and self.options.previous_release:
            program = self.options.previous_release / "overlayd"
        await self._start_service(f"h{host}", [
            program, "--config", get_host_directory(host) / "overlayd.toml", *arguments])

    async def start_agent(self, host):
        """It takes the controllers and the host's credentials from overlayd.toml."""
        await self._start_service(f"agent{host}", [
            self._get_program("overlay-adopt"), "agent", *list_agent_options(host)],
            namespace=f"h{host}")

    async def hand_over(self, host):
        old_process = self.processes[f"h{host}"]
        self._exit_watchers.pop(f"h{host}").cancel()
        try:
            await self.start_host(host, "--handover")
        except FleetError:
            if self.processes[f"h{host}"].returncode is None or old_process.returncode is not None:
                raise
            # The new process's exit is logged as a failure, and the old one still forwards.
            self._watch_process(f"h{host}", old_process)
            return
        if (status := await old_process.wait()) != 0:
            raise FleetError(f"after a handover the old process of h{host} exited with {status}")

    async def read_saved_assignment(self, host):
        output = await check_command(
            self._get_program("overlayd"), "--config", get_host_directory(host) / "overlayd.toml",
            "saved-state", "--json")
        return json.loads(output)["assignment"] or {"stage": "legacy", "epoch": 0}

    async def count_receive_drops(self, host):
        """The packets that found the host's uplink queue full. The fabric counts for all hosts."""
        if self.get_uplink(host) == "vhost-user":
            counters = (await self.send_fabric_command("get_counters"))["counters"]
            return counters["dropped"]["undeliverable"]
        if self.get_uplink(host) == "af-xdp":
            output = await check_command("ip", "-netns", f"h{host}", "-json", "-stats", "link",
                                         "show", "eth0")
            return json.loads(output)[0]["stats64"]["rx"]["dropped"]
        lines = Path(f"/proc/{self.processes[f'h{host}'].pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Udp:"))
        return int(values[names.index("RcvbufErrors")])

    async def record_overflow_end(self, host):
        """Logs until when the AF_XDP ring of a resumed host stayed full. It excuses no loss."""
        with open(f"/proc/{self.processes[f'h{host}'].pid}/net/dev", "rb", buffering=0) as table:
            def read_drop_count():
                table.seek(0)
                return int(table.read().partition(b"eth0:")[2].split()[3])

            start_ns = last_drop_ns = self.machines.get_time_ns()
            first_count = last_count = read_drop_count()
            while self.machines.get_time_ns() < start_ns + OVERFLOW_SAMPLING_NS:
                await asyncio.sleep(0.001)
                if (count := read_drop_count()) > last_count:
                    last_count, last_drop_ns = count, self.machines.get_time_ns()
        self.add_event("overflow", start_ns, end_ns=last_drop_ns, host=host,
                       packet_count=last_count - first_count)

    async def kill_process(self, name):
        self._exit_watchers.pop(name).cancel()
        self.processes[name].send_signal(signal.SIGKILL)
        await self.processes[name].wait()

    def kill_processes(self):
        """Leaves the CPUs to the judge."""
        for process in self.processes.values():
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    def expect_exits(self):
        for watcher in self._exit_watchers.values():
            watcher.cancel()

    async def _start_service(self, name, arguments, namespace=None):
        """Returns once the process has sent READY=1."""
        socket_path = str(WORK_DIRECTORY / f"notify{next(self._numbers)}.sock")
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as listener:
            listener.bind(socket_path)
            await self._spawn(name, [*enter_namespace(namespace or name), *arguments],
                              env={**os.environ, "NOTIFY_SOCKET": socket_path})

            async def wait_until_ready():
                while b"READY=1" not in await asyncio.get_running_loop().sock_recv(listener, 4096):
                    pass

            readiness = asyncio.create_task(wait_until_ready())
            await asyncio.wait([readiness, self._exit_watchers[name]], timeout=READY_TIMEOUT_S,
                               return_when=asyncio.FIRST_COMPLETED)
            if readiness.cancel():
                raise FleetError(f"{name} has exited, or is not ready after {READY_TIMEOUT_S} s")

    async def _spawn(self, name, arguments, **keywords):
        with (self.options.output_directory / f"{name}.log").open("a") as log:
            # Linux shares a CPU between sessions first, and real hosts do not share theirs.
            process = await asyncio.create_subprocess_exec(
                *arguments, start_new_session=True, **{"stdout": log, "stderr": log, **keywords})
        self._watch_process(name, process)
        return process

    def _watch_process(self, name, process):
        async def report_exit():
            self.add_event("failure", message=f"{name} exited with {await process.wait()}")

        self.processes[name] = process
        self._exit_watchers[name] = asyncio.create_task(report_exit())
