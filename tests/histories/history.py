"""The record of a history, the state that its operations imply, and the checks of that state."""

import itertools
import random
import time

from harness import poll_until
from reachability import KINDS, format_deliveries, measure_deliveries

VNIS = (100, 101)
STAGES = ("legacy", "expanded", "switched", "committed", "contracted")
# The only rule, in the network VNIS[0], denies frames from the first tag to the second.
SENDER_TAG, RECEIVER_TAG, OTHER_TAG = TAGS = (1, 2, 3)
# It covers the 22 s after which a lost host's VMs may start elsewhere, on a busy machine.
CONVERGENCE_TIMEOUT_S = 60


class InvariantViolation(Exception):
    pass


def require(condition, description):
    if not condition:
        raise InvariantViolation(description)


class History:
    def __init__(self, fleet, cloud, seed):
        self.fleet, self.cloud, self.random = fleet, cloud, random.Random(seed)
        self._start_time = time.monotonic()
        self.hosts, self.lost_hosts = list(fleet.hosts), []
        self.vms = []
        # Guests with one MAC address. The first is active, and the other sends nothing.
        self.routers = []
        # A host has no entry after a failed command that could change its owner.
        self.expected_owners = dict.fromkeys(self.hosts, "kernel")
        self.has_rule, self.default_tag, self.tags_by_mac = False, None, {}
        self.has_fault = self.has_edit_since_snapshot = False
        # An edit of the policy has been accepted, but the hosts have not confirmed it.
        self.has_pending_edit = False

    def record_event(self, text):
        print(f"{time.monotonic() - self._start_time:6.1f} s  {text}")

    def record_result(self, command, result):
        output = " ".join(result.output.split())
        self.record_event(f"{command}: exit status {result.returncode}: {output[-500:]}")
        return result.returncode

    def run_overlayctl(self, *arguments):
        """Returns the exit status. The timeout is short during a fault, as a wait may not end."""
        arguments = (f"--timeout={8 if self.has_fault else 90}", *map(str, arguments))
        result = self.fleet.run_overlayctl(*arguments, check=False, timeout_s=300)
        return self.record_result(f"overlayctl {' '.join(arguments)}", result)

    def list_guests(self):
        return self.vms + self.routers[:1]

    def read_owners(self):
        return {host: host.get_owner() for host in self.hosts}

    def read_stages(self):
        """Returns the index in STAGES for each host, from its overlayd, if that runs."""
        return {host: STAGES.index((host.get_status()["assignment"] or {}).get("stage", "legacy"))
                for host in self.hosts if host.daemon is not None}

    def _is_denied(self, sender, receiver):
        tags = [self.tags_by_mac.get(guest.mac, self.default_tag) for guest in (sender, receiver)]
        return self.has_rule and sender.vni == VNIS[0] and tags == [SENDER_TAG, RECEIVER_TAG]

    def find_missing_deliveries(self):
        """Probes all pairs once, and raises if a frame passes a rule or leaves its network. Only an
        adopted receiver applies the rules."""
        guests = self.list_guests()
        owners = {host: self.expected_owners.get(host) or host.get_owner() for host in self.hosts}
        deliveries = measure_deliveries(guests)
        adopted_hosts = {host for host in self.hosts
                         if self.expected_owners.get(host) == "overlayd"}
        forbidden = {(sender, receiver, kind) for sender, receiver, kind in deliveries
                     if sender.vni != receiver.vni
                     or (receiver.host in adopted_hosts and self._is_denied(sender, receiver))}
        require(not forbidden, f"forbidden frames have arrived: {format_deliveries(forbidden)}")
        return {(sender, receiver, kind)
                for sender, receiver in itertools.permutations(guests, 2) for kind in KINDS
                if sender.vni == receiver.vni
                and not (owners[receiver.host] != "kernel" and self._is_denied(sender, receiver))
                } - deliveries

    def check_owners(self):
        for host, owner in self.read_owners().items():
            expected = self.expected_owners.get(host, owner)
            require(owner == expected, f"the owner of {host.name} is {owner}, expected {expected}")

    def check_connectivity(self):
        deadline = time.monotonic() + CONVERGENCE_TIMEOUT_S
        while missing := self.find_missing_deliveries():
            require(time.monotonic() < deadline,
                    f"after {CONVERGENCE_TIMEOUT_S} s, these are lost: "
                    + format_deliveries(missing))

    def _find_status_mismatches(self):
        states = {state["name"]: state for state in self.fleet.get_status()["hosts"]}
        return [f"{host.name} has the owner {owner} and the state {states.get(host.name)}"
                for host, owner in self.expected_owners.items()
                if host in self.hosts
                and states.get(host.name, {}).get("is_managed") != (owner == "overlayd")]

    def check_quiet_state(self):
        if self.has_pending_edit:
            require(self.run_overlayctl("wait") == 0, "the hosts do not confirm an accepted edit")
            self.has_pending_edit = False
        self.check_connectivity()
        self.check_owners()
        if not poll_until(lambda: not self._find_status_mismatches(), CONVERGENCE_TIMEOUT_S):
            raise InvariantViolation(f"`status` is wrong: {self._find_status_mismatches()}")
        self.record_event("all checks pass")
