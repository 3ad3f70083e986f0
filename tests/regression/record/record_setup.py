"""A fleet on overlay-fabric, in which every process has its own endpoint."""

import random
import shutil
import signal

import harness
from harness import Namespace, SetupError, format_entry
from recorded_traffic import Traffic, get_time, log_message, start_thread


def start_repairing_pair(guests):
    """Returns a Cluster of two hosts that send Geneve, whose network "red" has loss_repair."""
    cluster = Cluster(2, {"red": "vni = 100\nloss_repair = true"}, guests, replica_count=1).start()
    cluster.check_ctl("stage", "switched", "--all", "--wait")
    return cluster


class Cluster(harness.BaseFleet):
    """The nodes are the hosts hN, the controllers cN and the etcd members eN, from N = 0.
    `networks` has the TOML lines of each network, by name."""

    def __init__(self, host_count, networks, guests, replica_count=3, paths=None):
        super().__init__(harness.get_fleet_directory())
        self.underlay = harness.FabricUnderlay(self)
        self.networks = networks
        self.guests = {guest.name: guest for guest in guests}
        self.paths = paths or [{"delay_us": delay_us} for delay_us in (50, 300, 1000, 2000)]
        self.controller_names = [f"c{index}" for index in range(replica_count)]
        self.member_names = [f"e{index}" for index in range(replica_count)]
        hosts = map(self.add_host, range(host_count))
        self.addresses = {"operator": "10.255.2.1", **{host.name: host.address for host in hosts}}
        for prefix, names in (("10.255.0", self.controller_names), ("10.255.1", self.member_names)):
            self.addresses |= {name: f"{prefix}.{index + 1}" for index, name in enumerate(names)}
        # Further lines of overlayd.toml, and keys of the fabric's endpoint, by host name.
        self.host_settings, self.endpoint_keys = {}, {}
        self._services = {}

    def start(self):
        existing_names = {namespace.name for namespace in self.namespaces}
        nodes = {name: Namespace(self, name) for name in self.addresses.keys() - existing_names}
        self.create_credentials(*(f"--host={host.name}" for host in self.hosts))
        self.underlay.start_fabric(self.addresses, self.paths, self.endpoint_keys)
        peer_endpoints = {name: f"{self.addresses[name]}:2380" for name in self.member_names}
        for name in self.member_names:
            self._services[name] = harness.EtcdMember(
                nodes[name], name, f"{self.addresses[name]}:2379", peer_endpoints,
                ["--logger", "zap", "--log-level", "error"]).start()
        for name in self.controller_names:
            self._services[name] = harness.Controller(
                nodes[name], "controller", f"{self.addresses[name]}:7400",
                self.credentials / "controller", self.list_endpoints(self.member_names, 2379),
                options=["--etcd-plaintext"])
            self.start_node(name)
        self.apply_inventory()
        for host in self.hosts:
            if not self.start_node(host.name):
                raise SetupError(f"{host.name} did not start")
        self.check_ctl("wait")
        self.traffic = Traffic(self.guests)
        for host in self.hosts:
            start_thread(self.traffic.read_event_stream, host.name)
        for guest in self.guests.values():
            guest.start()
        for guest in self.guests.values():
            guest.wait_until_running(10)
        return self

    def add_rule(self, effect, **match):
        rule_id = self.underlay.add_rule(effect, **match)
        log_message(f"added {rule_id}: {effect} for {match}")
        return rule_id

    def add_partition(self, sources, destinations=None, is_two_way=True):
        destinations = destinations or [name for name in self.addresses if name not in sources]
        return self.add_rule(
            {"drop": True}, sources=sources, destinations=destinations, both_directions=is_two_way
        )

    def remove_rule(self, rule_id):
        self.underlay.remove_rule(rule_id)
        log_message(f"removed {rule_id}")

    def format_inventory(self):
        entries = [format_entry("host", name=each.name, address=each.address)
                   for each in self.hosts]
        entries += [format_entry("network", text, name=key) for key, text in self.networks.items()]
        for guest in self.guests.values():
            keys = {"interface": guest.name} if guest.settings.get("port") == "tap" else {}
            entries.append(format_entry("vm", name=guest.name, network=guest.network,
                                        host=guest.host, mac=guest.mac.hex(":"), **guest.settings,
                                        **keys))
        return "".join(entries)

    def apply_inventory(self, *options):
        self.inventory_path.write_text(self.format_inventory())
        return self.check_ctl("apply", self.inventory_path, "--accept-mtu-reduction", *options)

    def list_endpoints(self, names, port):
        return [f"{self.addresses[name]}:{port}" for name in random.sample(names, len(names))]

    def run_ctl(self, *arguments, timeout_s=20):
        """Logs the command, and returns its exit status and its output."""
        start = get_time()
        endpoints = ",".join(self.list_endpoints(self.controller_names, 7400))
        result = self.run_overlayctl(*arguments, "--timeout", timeout_s, "--controller", endpoints,
                                     check=False)
        status, output = result.returncode, result.output.strip()
        command = " ".join(str(word) for word in arguments if word != "--accept-mtu-reduction")
        log_message(
            f"overlayctl {command} (from {start:.3f}) exited {status}: "
            f"{' | '.join(' '.join(line.split()) for line in output.splitlines())[:700]}"
        )
        return status, output

    def check_ctl(self, *arguments, **keywords):
        status, output = self.run_ctl(*arguments, **keywords)
        if status != 0:
            raise SetupError(f"overlayctl {arguments} exited with {status}: {output}")
        return output

    def start_node(self, name, program="overlayd", is_handover=False, timeout_s=30):
        """Returns whether the process sent READY=1 within `timeout_s`."""
        if name in self._services:
            return self._services[name].start_until_ready(timeout_s)
        host = self.get_host(name)
        for path in (host.runtime_directory, host.state_directory):
            path.mkdir(exist_ok=True)
        host.write_config(
            "underlay_mtu = 1600\nworkers = 1\nbusy_poll_us = 0\n"
            + self.host_settings.get(name, ""),
            endpoints=self.list_endpoints(self.controller_names, 7400))
        notify_socket = harness.NotifySocket(self.directory)
        command = host.make_daemon_command(*["--handover"] * is_handover, build=program)
        process = host.start_process("overlayd", *command, env=notify_socket.environment)
        is_ready = notify_socket.poll_until_ready(process, timeout_s)
        if is_ready and is_handover:
            host.daemon.wait()
        if is_ready or not is_handover:
            host.daemon = process
        return is_ready

    def kill_node(self, name, signal_number=signal.SIGKILL):
        if name not in self._services:
            return self.get_host(name).stop_daemon(signal_number)
        self._services[name].send_signal(signal_number)
        return self._services[name].wait()

    def power_off(self, name):
        """Kills overlayd and the host's guests, and clears what a reboot does not keep."""
        host = self.get_host(name)
        host.kill_daemon()
        shutil.rmtree(host.runtime_directory)
        for guest in self.guests.values():
            if guest.settings.get("port") == "tap":
                host.run_command("ip", "link", "delete", guest.name, check=False)
            if guest.host == name and guest.device and not guest.is_paused:
                guest.start()

    def get_state_path(self, name):
        return self.get_host(name).state_directory / "state"
