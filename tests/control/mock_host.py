"""The host side of the host API, without a datapath.

Each host checks every assignment that it receives against the stages that the other hosts are
really in, and every table update for consistency. It records failures in Cluster.violations.
"""
import ipaddress
import itertools
import queue
import threading

import grpc
from schema import host_api_pb2, tables_pb2

STAGES = ["legacy", "expanded", "switched", "committed", "contracted"]
VXLAN, GENEVE = 1, 2
HEARTBEAT_INTERVAL_S = 2
LANE_COUNT = 16
INCARNATIONS = itertools.count(1)


def parse_address(text):
    return int(ipaddress.IPv4Address(text))


def open_channel(endpoint, directory, options=()):
    credentials = grpc.ssl_channel_credentials(
        *[(directory / name).read_bytes() for name in ["ca.pem", "key.pem", "certificate.pem"]])
    return grpc.secure_channel(endpoint, credentials, [
        ("grpc.ssl_target_name_override", "overlay-controller"),
        ("grpc.use_local_subchannel_pool", 1), ("grpc.min_reconnect_backoff_ms", 2000),
        ("grpc.keepalive_time_ms", 1000), ("grpc.keepalive_timeout_ms", 2000),
        ("grpc.http2.max_pings_without_data", 0), *options])


def start_join(channel, messages):
    return channel.stream_stream(
        "/overlay.schema.HostApi/Join", host_api_pb2.HostMessage.SerializeToString,
        host_api_pb2.ControllerMessage.FromString)(messages)


class MockHost:
    def __init__(self, cluster, name, address, endpoints):
        self.cluster = cluster
        self.name = name
        self.address = parse_address(address)
        self.endpoints = endpoints
        self.formats = VXLAN | GENEVE
        self.underlay_mtu = 1600
        # Each flag, if false, withholds one kind of progress report.
        self.confirms = self.applies = self.saves = self.settles = True
        self.is_hung = False
        self.software_version = "mock"
        self.capabilities = 0
        # Release 0.4.0 cannot.
        self.can_resume = False
        # The formats in which a probe toward each address goes unanswered.
        self.blocked_formats = {}
        self.answer_command = self.answer_probe
        self.status = host_api_pb2.HostStatus()
        self.assignment = None
        self.allows_port_offloads = False
        self.assignments = []
        self.updates = []
        self.revision = 0
        self.hosts, self.networks, self.vms = {}, {}, {}
        self.endpoint = None
        self.error = None
        self._outgoing = queue.Queue()
        self._call = None
        self._thread = None
        self._is_stopped = threading.Event()

    @property
    def stage(self):
        """The stage that is in effect, or None."""
        is_confirmed = self.status.HasField("confirmed_assignment")
        return STAGES[self.status.confirmed_assignment.stage] if is_confirmed else None

    def find_vm(self, name):
        with self.cluster.lock:
            return next((vm for vm in self.vms.values() if vm.name == name), None)

    def get_vm_names(self):
        with self.cluster.lock:
            return sorted(vm.name for vm in self.vms.values())

    def start(self, formats=None):
        self.formats = formats or self.formats
        self.error = None
        self._is_stopped.clear()
        self._thread = threading.Thread(target=self._run, args=[next(INCARNATIONS)])
        self._thread.start()
        return self

    def stop(self):
        with self.cluster.lock:
            self._is_stopped.set()
            if self._call:
                self._call.cancel()
        if self._thread:
            self._thread.join()

    def update(self, **attributes):
        """Sets attributes and reports whatever progress they permit."""
        with self.cluster.lock:
            self.__dict__.update(attributes)
            if self.confirms and self.assignment:
                self.status.confirmed_assignment.CopyFrom(self.assignment)
            for is_enabled, field in [(self.applies, "applied"), (self.saves, "saved"),
                                      (self.settles, "settled")]:
                if is_enabled:
                    setattr(self.status, f"{field}_revision", self.revision)
            self._outgoing.put(host_api_pb2.HostMessage(status=self.status))

    def report_move(self, vm_name, progress):
        """`progress` is "arrived", "retired" or "granted"."""
        with self.cluster.lock:
            vm = self.find_vm(vm_name)
            key = {"vni": vm.vni, "mac": vm.mac}
            del self.status.moves[:]
            self.status.moves.add(vm=key, progress=f"MOVE_PROGRESS_{progress.upper()}")
            self.update()

    def send_telemetry(self, peers=(), **counters):
        self._outgoing.put(
            host_api_pb2.HostMessage(telemetry={"counters": counters, "peers": peers}))

    def answer_probe(self, command):
        """Like overlayd, lists the lanes that it did not probe as silent."""
        if command.HasField("reachability"):
            return self._answer_echo(command.reachability)
        lane_count = command.probe.lane_count or LANE_COUNT
        return host_api_pb2.CommandResult(peers=[
            {"address": address,
             "paths": [{"lane": lane, "format": index, "path_mtu": 0 if lane >= lane_count
                        or self.blocked_formats.get(address, 0) & 1 << index else 1600}
                       for lane in range(LANE_COUNT) for index in range(2)]}
            for address in command.probe.peer_addresses])

    def _answer_echo(self, command):
        """Asks every host unless the command lists some. An echo needs both directions."""
        silent_peers = {}
        for peer in self.cluster.hosts.values():
            blocked_formats = (self.blocked_formats.get(peer.address, 0)
                               | peer.blocked_formats.get(self.address, 0))
            is_asked = (peer.address in command.peer_addresses if command.peer_addresses
                        else not command.is_shared or self.address < peer.address)
            if is_asked and peer is not self and blocked_formats & 1 << command.format:
                silent_peers[peer.address] = (VXLAN | GENEVE) & ~blocked_formats
        return host_api_pb2.CommandResult(reachability={"answering_formats": silent_peers})

    def make_hello(self, incarnation):
        return host_api_pb2.HostMessage(hello={
            "api_version": 1, "host_name": self.name, "address": self.address,
            "incarnation": incarnation, "build_formats": self.formats,
            "software_version": self.software_version, "saved_assignment": self.assignment,
            "underlay_mtu": self.underlay_mtu, "table_revision": self.revision,
            "can_resume": self.can_resume, "capabilities": self.capabilities,
            "networks": self.networks.values(),
            "armed_moves": {"vms": [vm for vm in self.vms.values() if vm.next_host_address]}})

    def _iterate_messages(self, outgoing):
        while True:
            try:
                if (message := outgoing.get(timeout=HEARTBEAT_INTERVAL_S)) is None:
                    return
                yield message
            except queue.Empty:
                if not self.is_hung:
                    yield host_api_pb2.HostMessage()

    def _run(self, incarnation):
        for endpoint in itertools.cycle(self.endpoints):
            with open_channel(endpoint, self.cluster.credentials / "hosts" / self.name) as channel:
                with self.cluster.lock:
                    if self._is_stopped.is_set():
                        return
                    self._outgoing = queue.Queue()
                    self._outgoing.put(self.make_hello(incarnation))
                    self._call = start_join(channel, self._iterate_messages(self._outgoing))
                try:
                    for message in self._call:
                        with self.cluster.lock:
                            self.endpoint = endpoint
                            if not self.is_hung:
                                self._handle_message(message)
                except grpc.RpcError as error:
                    self.error = (error.code(), error.details())
                self.endpoint = None
                self._outgoing.put(None)
            self._is_stopped.wait(0.1)

    def _require(self, condition, description):
        if not condition:
            self.cluster.violations.append(f"{self.name}: {description}")

    def _handle_message(self, message):
        previous_revision = self.revision
        if message.HasField("tables"):
            self._apply_tables(message.tables, message.HasField("resumption"))
        self.allows_port_offloads |= message.allows_port_offloads
        if message.HasField("assignment"):
            self._check_assignment(message.assignment, self.revision > previous_revision)
            self.assignment = message.assignment
            self.assignments.append(STAGES[message.assignment.stage])
        if message.HasField("command"):
            result = self.answer_command(message.command)
            result.id = message.command.id
            self._outgoing.put(host_api_pb2.HostMessage(result=result))
        self.update()

    def _check_assignment(self, assignment, has_new_revision):
        if self.assignment:
            expected = tables_pb2.Assignment()
            expected.CopyFrom(self.assignment)
            # revision_history_id belongs to the revision, so only a later one may have another.
            if has_new_revision and assignment.revision_history_id:
                expected.revision_history_id = assignment.revision_history_id
            self._require(assignment.epoch > self.assignment.epoch or assignment == expected,
                          f"epoch {assignment.epoch} follows {self.assignment.epoch}")
        if self.formats == VXLAN or (self.assignment and self.assignment.stage == assignment.stage):
            return
        for other in self.cluster.hosts.values():
            if other.stage and other.formats != VXLAN:
                low, high = sorted([assignment.stage, STAGES.index(other.stage)])
                self._require(high <= tables_pb2.STAGE_SWITCHED or high - low <= 1,
                              f"{STAGES[assignment.stage]} while {other.name} is {other.stage}")

    def _apply_tables(self, update, is_resumption):
        self._require(update.revision >= self.revision,
                      f"revision {update.revision} follows {self.revision}")
        self.revision = update.revision
        self.updates.append(update)
        if update.is_snapshot:
            self.hosts, self.networks, self.vms = {}, {}, {}
        for table, keys in [(self.hosts, update.removed_hosts),
                            (self.networks, update.removed_networks),
                            (self.vms, [(key.vni, key.mac) for key in update.removed_vms])]:
            for key in keys:
                table.pop(key, None)
        if is_resumption:
            self.vms = {key: vm for key, vm in self.vms.items() if vm.vni in self.networks}
        self.hosts.update((host.address, host) for host in update.hosts)
        self.networks.update((network.vni, network) for network in update.networks)
        self.vms.update(((vm.vni, vm.mac), vm) for vm in update.vms)
        own_vnis = set()
        for vm in self.vms.values():
            locations = {vm.host_address, vm.next_host_address, vm.previous_host_address} - {0}
            self._require(vm.vni in self.networks and locations <= self.hosts.keys(),
                          f"vm {vm.name} refers to a missing network or host")
            members = {*locations, *vm.former_host_addresses}
            own_vnis |= {vm.vni} if self.address in members else set()
        self._require(own_vnis == self.networks.keys(), "holds a network without a port on it")
