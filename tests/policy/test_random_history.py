"""Random edits, restarts and moves, and then a full table, against a plain scan of the rules.

Every datagram has a number, so one that the rules deny is noticed whenever it arrives.
OVERLAY_SEED selects another history.
"""

import contextlib
import itertools
import os
import random
import select
import signal
import socket
import threading
import time

from harness import LinuxGuest, open_socket, wait_until

NETWORK = "vni-100"
TAGS, PORTS = (10, 20), (5000, 5001)
# No rule ever allows the first, and the first rule allows the others.
DENIED_PORT, FILLER_PORTS = 6000, range(10000, 11000)
FRAGMENTED_SIZE = 3000
TIMEOUT_S = 30


def bind_socket(guest, port):
    handle = open_socket(guest.name, socket.AF_INET, socket.SOCK_DGRAM)
    handle.bind((guest.ipv4, port))
    return handle


class Flow:
    def __init__(self, client, server, port, client_port):
        self.client, self.server, self.port = client, server, port
        self.requester, self.responder = bind_socket(client, client_port), open_socket(
            server.name, socket.AF_INET, socket.SOCK_DGRAM)
        self.responder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.responder.bind((server.ipv4, port))
        self.requester.connect(self.responder.getsockname())
        self.responder.connect(self.requester.getsockname())
        self.numbers = itertools.count()
        self.is_open = False

    def __str__(self):
        return f"{self.client.name} > {self.server.name}:{self.port}"

    def check_datagram(self, is_reply, is_allowed, size=8):
        sender, receiver = self.requester, self.responder
        if is_reply:
            sender, receiver = receiver, sender
        datagram = next(self.numbers).to_bytes(size, "little")
        sender.send(datagram)
        if is_allowed:
            assert select.select([receiver], [], [], TIMEOUT_S)[0], f"{self} lost, {is_reply=}"
            assert receiver.recv(65536) == datagram, f"{self} passed a denied datagram"

    def check_silence(self):
        assert not select.select([self.requester, self.responder], [], [], 0)[0], (
            f"{self} passed a denied datagram")


class History:
    def __init__(self, fleet, seed):
        self.fleet, self.generator = fleet, random.Random(seed)
        hosts = fleet.create_hosts(2)
        self.guests = [LinuxGuest(hosts[index % 2]) for index in range(4)]
        self.tags = {guest: TAGS[index // 2] for index, guest in enumerate(self.guests)}
        fleet.apply_inventory(keys_by_vm={
            guest: f"tags = [{tag}]\n" for guest, tag in self.tags.items()})
        fleet.adopt_hosts()
        for guest, other in itertools.permutations(self.guests, 2):
            guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
        pairs = list(itertools.permutations(self.guests, 2))
        client_ports = itertools.count(40000)
        self.flows = [Flow(*pair, port, next(client_ports)) for pair in pairs
                      for port in (*PORTS, FILLER_PORTS[0])]
        self.denied_flows = [Flow(*pair, DENIED_PORT, next(client_ports)) for pair in pairs]
        self.rules = [("allow", "any", "any", PORTS[0])]
        self.apply_rules()

    def is_allowed(self, flow):
        for action, source_tag, destination_tag, port in self.rules:
            if (source_tag in ("any", self.tags[flow.client]) and port == flow.port
                    and destination_tag in ("any", self.tags[flow.server])):
                return action == "allow"
        return flow.port in FILLER_PORTS

    def apply_rules(self):
        self.fleet.run_overlayctl(
            "network", "set", NETWORK, "--stateful=true", "--default=deny", "--wait",
            f"--rule=allow:any:any:udp:{FILLER_PORTS[0]}-{FILLER_PORTS[-1]}",
            *("--rule={}:{}:{}:udp:{}".format(*rule) for rule in self.rules))

    def edit_rules(self):
        choose = self.generator.choice
        rules = [(choose(("allow", "allow", "deny")), choose(("any", *TAGS)),
                  choose(("any", *TAGS)), choose(PORTS)) for _ in range(3)]
        self.rules = list(dict.fromkeys(rules + self.rules[:2]))
        self.apply_rules()

    def edit_tags(self):
        guest = self.generator.choice(self.guests)
        self.tags[guest] = sum(TAGS) - self.tags[guest]
        self.fleet.run_overlayctl("vm", "set-tags", guest.name, self.tags[guest], "--wait")

    def replace_daemon(self, is_handover):
        host = self.generator.choice(self.fleet.hosts)
        if not is_handover:
            host.stop_daemon(signal.SIGKILL)
        host.start_daemon(*(["--handover"] if is_handover else []), waits=False)
        wait_until(lambda: (status := host.get_status()).get("is_live")
                   and status["pid"] == host.daemon.pid, "the new overlayd is live")
        self.fleet.run_overlayctl("wait")

    def kill_daemon(self):
        self.replace_daemon(is_handover=False)

    def hand_over_daemon(self):
        self.replace_daemon(is_handover=True)

    def move_guest(self):
        guest = self.generator.choice(self.guests)
        host = next(host for host in self.fleet.hosts if host is not guest.host)
        guest.migrate_guest(
            host, lambda: self.fleet.run_overlayctl("vm", "move", guest.name, host.name, "--wait"))
        self.fleet.run_overlayctl("wait", "--moves")

    def fill_table(self):
        flow = self.generator.choice([flow for flow in self.flows if flow.is_open])
        client, server = flow.client, flow.server
        # No guest has this address, so nothing answers.
        client.run_shell(f"ip route add 198.18.0.1 via {server.ipv4}")
        for client_port in range(20000, 20250):
            with bind_socket(client, client_port) as handle:
                for port in FILLER_PORTS:
                    handle.sendto(b"x", ("198.18.0.1", port))
            if client_port % 50 == 0:
                # An idle flow may make room.
                self.check_flows(opens_flows=False)

    def check_flows(self, opens_flows=True):
        """A reply comes first, so it needs the entry from before the last step."""
        for flow in self.flows:
            is_allowed = self.is_allowed(flow)
            if flow.is_open or not is_allowed:
                flow.check_datagram(True, is_allowed, FRAGMENTED_SIZE)
            if opens_flows:
                flow.check_datagram(False, is_allowed)
                flow.check_datagram(True, is_allowed)
                flow.is_open = is_allowed
        # A denied datagram that is still under way could meet the next step's rules.
        time.sleep(0.3)
        for flow in self.flows + self.denied_flows:
            flow.check_silence()

    @contextlib.contextmanager
    def send_denied_datagrams(self):
        is_stopped = threading.Event()

        def send_datagrams():
            while not is_stopped.wait(0.002):
                for flow in self.denied_flows:
                    # A migrating guest has no link for a moment.
                    with contextlib.suppress(OSError):
                        flow.check_datagram(False, False)

        thread = threading.Thread(target=send_datagrams)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


def test_random_history_agrees_with_a_scan(fleet):
    history = History(fleet, int(os.environ.get("OVERLAY_SEED", 1)))
    steps = 2 * [history.edit_rules, history.edit_tags, history.kill_daemon, history.move_guest]
    steps += [history.edit_rules, history.hand_over_daemon]
    history.generator.shuffle(steps)
    with history.send_denied_datagrams():
        history.check_flows()
        for step in steps:
            print(step.__name__)
            step()
            history.check_flows()
    history.fill_table()
    history.check_flows(opens_flows=False)
