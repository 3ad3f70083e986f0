"""What the fault log allows for the frames from one VM to another. It never looks at a frame."""

import itertools
import math

from ownership import get_completion_ns, list_unmanaged_intervals
from plan import LOSS_REPAIR_NETWORK, STAGES, UNDERLAY_MTU, VXLAN_OVERHEAD

SECOND_NS = 1_000_000_000
RECOVERY_NS = SECOND_NS
GUEST_RECOVERY_NS = SECOND_NS // 10
# A sender must have left a dead path or a filtered port after this time.
DETECTION_NS = 2 * SECOND_NS
# The shortest documented timeout that discards frames is 4 s, for a move's old host.
MIN_TIMEOUT_NS = 4 * SECOND_NS
GAP_TIMEOUT_NS = SECOND_NS // 2
# docs/limits.md: a shorter outage can end before the lanes pause.
BRIEF_OUTAGE_NS = 600_000_000
# An owner change's 2 s and twice that. `take-over` returns after them, but a wave's event may not.
PACED_RELEASE_NS = 6 * SECOND_NS
RETIREMENT_NS = SECOND_NS
SLOW_RETIREMENT_NS = 6 * SECOND_NS
MTU_RISE_NS = 3 * SECOND_NS
SEQUENCE_OPTION_SIZE = 12
MAX_LOCAL_IP_SIZE = 9202
CRASH_TYPES = ("kill", "reboot")
OUTAGE_TYPES = (*CRASH_TYPES, "pause", "partition")
PATH_FAULT_TYPES = ("dead_path", "filter")


def merge_intervals(intervals, max_gap_ns=0):
    merged = []
    for start_ns, end_ns in sorted(intervals):
        if merged and start_ns <= merged[-1][1] + max_gap_ns:
            merged[-1][1] = max(merged[-1][1], end_ns)
        else:
            merged.append([start_ns, end_ns])
    return merged


def has_overlap(intervals, start_ns, end_ns):
    return any(first <= end_ns and start_ns <= last for first, last, *_ in intervals)


def select_stacked_faults(faults, blockers):
    """Returns the `faults` whose dropped frames another of `blockers` can keep from a resend."""
    return [(start_ns, end_ns, cause) for start_ns, end_ns, cause in faults
            if has_overlap([other for other in blockers if other[1] != end_ns],
                           start_ns, end_ns + GAP_TIMEOUT_NS)]


def select_events(events, *types):
    return sorted((event for event in events if event["type"] in types),
                  key=lambda event: event["start_ns"])


def list_stage_intervals(events, lowest_stage):
    """Returns the times at which some host may be at `lowest_stage` or above."""
    intervals, start_ns = [], None
    for event in select_events(events, "stage"):
        if STAGES.index(event["stage"]) >= STAGES.index(lowest_stage):
            start_ns = start_ns or event["start_ns"]
        elif start_ns:
            intervals.append((start_ns, get_completion_ns(event)))
            start_ns = None
    return intervals + ([(start_ns, math.inf)] if start_ns else [])


def find_retirement_time_ns(events, move, retirement_ns):
    """Only the new host retires the old one, so its outages before that postpone the retirement."""
    time_ns = move["end_ns"] + retirement_ns
    for event in select_events(events, *CRASH_TYPES, "pause"):
        if event["host"] == move["new_host"] and event["start_ns"] <= time_ns:
            time_ns = max(time_ns, event["end_ns"] + retirement_ns)
    return time_ns


def list_residences(events, vm):
    """Returns (start_ns, end_ns, host) for each stay of `vm`, with the moves at both its ends."""
    disturbances = [(event["start_ns"], event["end_ns"] + RECOVERY_NS)
                    for event in select_events(events, *OUTAGE_TYPES, *PATH_FAULT_TYPES)]
    residences, start_ns, host = [], -math.inf, vm.host
    for move in select_events(events, "move"):
        if move["vm"] == vm.index:
            # Any silent host may keep the old one from being retired.
            is_slow = has_overlap(disturbances, move["stop_ns"], move["end_ns"] + RETIREMENT_NS)
            retirement_ns = SLOW_RETIREMENT_NS if is_slow else RETIREMENT_NS
            residences.append(
                (start_ns, find_retirement_time_ns(events, move, retirement_ns), host))
            start_ns, host = move["start_ns"], move["new_host"]
    return residences + [(start_ns, math.inf, host)] + [
        (move["start_ns"], move["end_ns"] + RETIREMENT_NS, move["new_host"])
        for move in select_events(events, "cancelled_move") if move["vm"] == vm.index]


def list_unmanaged_moves(events, plan, vm, way_outages):
    """Returns each move from or to an unmanaged host, with the time until which hosts follow it.

    They need the control plane and the agents for that, whose outages prolong it as `way_outages`
    do.
    """
    outages = sorted(select_events(events, "control", "agent") + way_outages,
                     key=lambda event: event["start_ns"])
    intervals = []
    for move in select_events(events, "move"):
        if move["vm"] == vm.index and any(
                has_overlap(list_unmanaged_intervals(events, plan, move[key]), move["start_ns"],
                            move["end_ns"]) for key in ("old_host", "new_host")):
            end_ns = move["end_ns"] + RECOVERY_NS
            for outage in outages:
                if outage["start_ns"] <= end_ns:
                    end_ns = max(end_ns, outage["end_ns"] + RECOVERY_NS)
            intervals.append((move, end_ns))
    return intervals


def list_unmanaged_stays(events, plan, residences):
    """Returns the times at which a VM with these `residences` may be on an unmanaged host."""
    return [(max(start_ns, first_ns), min(end_ns, last_ns))
            for first_ns, last_ns, host in residences
            for start_ns, end_ns in list_unmanaged_intervals(events, plan, host)
            if first_ns <= end_ns and start_ns <= last_ns]


def is_idle_daemon_fault(events, plan, event):
    """A fault of an unmanaged host's overlayd is on no frame's way."""
    return event["type"] in (*CRASH_TYPES, "pause") and any(
        start_ns <= event["start_ns"] and event["end_ns"] <= end_ns for start_ns, end_ns
        in list_unmanaged_intervals(events, plan, event["host"], is_certain=True))


class Way:
    """Handovers, stages, floods, the control plane and other hosts allow nothing."""

    def __init__(self, plan, events, source, destination):
        self._source = source
        self._sources = list_residences(events, source)
        self._destinations = list_residences(events, destination)
        self._geneve_intervals = list_stage_intervals(events, "switched")
        self.unmanaged_sources, self.unmanaged_destinations = (
            list_unmanaged_stays(events, plan, residences)
            for residences in (self._sources, self._destinations))
        self.unmanaged_ends = self.unmanaged_sources + self.unmanaged_destinations
        self._has_classifier = destination.host in plan.kernel_hosts
        self._small_mtus, self._crashes, self._losses = [], [], []
        self.connection_resets = [
            (event["start_ns"], event["end_ns"]) for event in events
            if event["type"] in ("reboot", "take_over")
            and event["host"] in self.list_hosts(event["start_ns"], event["end_ns"])[1]]
        outages, delays, path_faults, partitions, blockers = [], [], [], [], []
        partitions_and_dead_paths = []
        for event in events:
            if is_idle_daemon_fault(events, plan, event):
                continue
            for start_ns, is_forward in self._find_contacts(event):
                interval = (start_ns, event["end_ns"])
                if event["type"] in OUTAGE_TYPES:
                    outages.append(interval)
                if event["type"] in (*OUTAGE_TYPES, *PATH_FAULT_TYPES, "delay"):
                    delays.append((start_ns, event["end_ns"] + RECOVERY_NS))
                if event["type"] in (*OUTAGE_TYPES, *PATH_FAULT_TYPES):
                    blockers.append(interval)
                if event["type"] in ("partition", "dead_path"):
                    partitions_and_dead_paths.append(interval)
                if event["type"] in CRASH_TYPES:
                    self._crashes.append(interval)
                if is_forward and event["type"] == "mtu":
                    self._small_mtus.append((start_ns, event["end_ns"] + MTU_RISE_NS, event["mtu"]))
                if is_forward and event["type"] in PATH_FAULT_TYPES:
                    path_faults.append((*interval, event["type"]))
                if is_forward and event["type"] == "partition":
                    partitions.append((*interval, event["type"]))
                if is_forward and (event["type"] in CRASH_TYPES
                                   or self._may_lose_to_overflow(event)):
                    self._losses.append((*interval, event["type"]))
        self._remembered_mtus = self._list_remembered_mtus(plan, events)
        downtimes = [(move["stop_ns"], move["end_ns"]) for move in select_events(events, "move")
                     if move["vm"] in (source.index, destination.index)]
        self._losses += select_stacked_faults(partitions, blockers)
        if source.host in plan.kernel_hosts and source.network != LOSS_REPAIR_NETWORK:
            self._losses += [(start_ns, end_ns, "brief partition")
                             for start_ns, end_ns, _ in partitions
                             if end_ns - start_ns < BRIEF_OUTAGE_NS]
        # Nothing acknowledges the frames from or to an unmanaged host, so none is sent again.
        self._losses += [
            (max(start_ns, first_ns), min(end_ns, last_ns), f"{cause} at an unmanaged host")
            for start_ns, end_ns, cause in partitions + path_faults if cause != "filter"
            for first_ns, last_ns in self.unmanaged_ends
            if first_ns <= end_ns and start_ns <= last_ns]
        self._add_path_losses(select_stacked_faults(path_faults, blockers), outages + downtimes)
        self._losses += [(start_ns, end_ns, "timeout")
                         for start_ns, end_ns in merge_intervals(outages, GUEST_RECOVERY_NS)
                         if end_ns - start_ns >= MIN_TIMEOUT_NS]
        way_outages = [event for event in select_events(events, *OUTAGE_TYPES)
                       if any(self._find_contacts(event))]
        arrivals = list_unmanaged_moves(events, plan, destination, way_outages)
        self.unmanaged_moves = [(move["stop_ns"], end_ns) for move, end_ns
                                in list_unmanaged_moves(events, plan, source, way_outages)
                                + arrivals]
        # As with kernel VXLAN, the new port queues the frames that the old one still delivers.
        self.second_ports = [(move["start_ns"], move["stop_ns"]) for move, _ in arrivals]
        self._losses += [(*interval, "move from or to an unmanaged host")
                         for interval in self.unmanaged_moves]
        delays += self.unmanaged_moves
        self.connection_resets += [(move["stop_ns"], end_ns) for move, end_ns in arrivals]
        self.connection_resets += [loss for loss in self._losses if loss[2] == "timeout"]
        # A new owner waits 2 s for a peer that missed a probe, and then paces the held frames.
        # The event of a wave or of a repeated command can last for a minute beyond that.
        delays += [(max(start_ns, event["start_ns"]),
                    min(event["end_ns"] + (PACED_RELEASE_NS if event.get("is_in_wave") else 0),
                        end_ns + DETECTION_NS + PACED_RELEASE_NS))
                   for event in select_events(events, "take_over", "hand_back")
                   if event["host"] in self.list_hosts(event["start_ns"], event["end_ns"])[0]
                   for start_ns, end_ns in partitions_and_dead_paths
                   if start_ns <= event["end_ns"] and event["start_ns"] <= end_ns]
        self.blockages = merge_intervals(
            delays + [(start_ns, end_ns + GUEST_RECOVERY_NS) for start_ns, end_ns in downtimes])

    def _find_contacts(self, event):
        """Yields when `event` began to be on the way, and whether frames travel through it."""
        residences = self._sources + self._destinations
        if "pairs" in event:
            contacts = [((first, second), first in self._sources and second in self._destinations)
                        for first, second in itertools.permutations(residences, 2)
                        if [first[2], second[2]] in event["pairs"]]
        elif event["type"] in OUTAGE_TYPES:
            contacts = [((residence,), True) for residence in residences
                        if residence[2] == event["host"]]
        else:
            return
        for stays, is_forward in contacts:
            start_ns = max(event["start_ns"], *(stay[0] for stay in stays))
            if start_ns <= min(event["end_ns"], *(stay[1] for stay in stays)):
                yield start_ns, is_forward

    def _list_remembered_mtus(self, plan, events):
        """An Ethernet uplink keeps the MTU from an ICMP error while its peer stays unmanaged."""
        return [(max(event["start_ns"], source[0], destination[0]),
                 min(end_ns, source[1], destination[1]), event["mtu"])
                for event in select_events(events, "mtu") if event.get("icmp")
                for source, destination in itertools.product(self._sources, self._destinations)
                if [source[2], destination[2]] in event["pairs"] and source[2] in plan.vhost_hosts
                for start_ns, end_ns in list_unmanaged_intervals(events, plan, destination[2])
                if start_ns <= event["end_ns"] and event["start_ns"] <= end_ns]

    def _may_lose_to_overflow(self, event):
        """A frame passes no uplink queue of its source's host, unless that VM moves."""
        sources, destinations = self.list_hosts(event["start_ns"], event["end_ns"])
        return event.get("has_overflowed") and (event["host"] in destinations or len(sources) > 1)

    def _add_path_losses(self, path_faults, interruptions):
        """Detection starts again after an outage or a move."""
        for start_ns, end_ns, fault_type in path_faults:
            for first_ns, last_ns in [(start_ns, start_ns), *interruptions]:
                first_ns, last_ns = max(first_ns, start_ns), min(last_ns + DETECTION_NS, end_ns)
                if first_ns <= last_ns:
                    self._losses.append((first_ns, last_ns, fault_type))

    def get_due_time_ns(self, sent_ns, allowance_ns):
        """The frame's clock stops while its way is blocked."""
        time_ns = sent_ns
        for start_ns, end_ns in self.blockages:
            if end_ns > time_ns:
                if start_ns > time_ns + allowance_ns:
                    break
                allowance_ns -= max(0, start_ns - time_ns)
                time_ns = end_ns
        return time_ns + allowance_ns

    def find_loss_cause(self, sent_ns, due_ns):
        return next((cause for start_ns, end_ns, cause in self._losses
                     if start_ns <= due_ns and sent_ns <= end_ns), None)

    def list_hosts(self, start_ns, end_ns):
        """Returns the source's and the destination's hosts in that time."""
        return [[host for first, last, host in residences if first <= end_ns and start_ns <= last]
                for residences in (self._sources, self._destinations)]

    def may_lack_receipts(self, sent_ns, signal_ns):
        """Receipts name the frames that a falling MTU has spared. A classifier keeps none."""
        return has_overlap(self._crashes, sent_ns, signal_ns) or (
            self._has_classifier and any(sent_ns - DETECTION_NS <= start_ns <= signal_ns
                                         for start_ns, *_ in self._small_mtus))

    def may_drop_oversize_frame(self, ip_size, sent_ns, due_ns):
        """A kernel gives no signal, and no probe measures the path to an unmanaged host."""
        return has_overlap(self.unmanaged_sources, sent_ns, due_ns) or (
            self.get_lowest_mtu(sent_ns, due_ns, may_have_options=False) < ip_size
            <= UNDERLAY_MTU - VXLAN_OVERHEAD
            and has_overlap(self.unmanaged_destinations, sent_ns, due_ns))

    def is_remembered_mtu(self, mtu, start_ns, end_ns):
        return has_overlap([entry for entry in self._remembered_mtus
                            if entry[2] - VXLAN_OVERHEAD == mtu], start_ns, end_ns)

    def get_lowest_mtu(self, start_ns, end_ns, may_have_options=True):
        """Returns the largest IP packet that fits whichever path and format may be in use."""
        if len(set(itertools.chain(*self.list_hosts(start_ns, end_ns)))) == 1:
            return MAX_LOCAL_IP_SIZE
        underlay_mtu = min((mtu for first, last, mtu in self._small_mtus
                            if first <= end_ns and start_ns <= last), default=UNDERLAY_MTU)
        options_size = 4 + 4 * len(self._source.tags) if self._source.tags else 0
        if self._source.network == LOSS_REPAIR_NETWORK:
            options_size += SEQUENCE_OPTION_SIZE
        has_options = may_have_options and has_overlap(self._geneve_intervals, start_ns, end_ns)
        return underlay_mtu - VXLAN_OVERHEAD - (options_size if has_options else 0)
