"""Checks a record against the promises. It uses the guests' rows and the fault log alone."""

import bisect
import collections
import functools
import itertools
import math

from edit_judge import check_edits
from environment import Environment
from ownership import get_completion_ns, list_unmanaged_intervals
from plan import (BROADCAST, CONTROLLER_NAMES, ETCD_NAMES, KIND_FRAME, KIND_HOST_STACK,
                  KIND_SUSPECTED, KIND_UNKNOWN, RECEIVED_ROW_LENGTH, SENT_ROW_LENGTH, STAGES,
                  iterate_rows)
from policy import Permission, Policy
from ways import (OUTAGE_TYPES, PATH_FAULT_TYPES, RECOVERY_NS, SECOND_NS, SLOW_RETIREMENT_NS, Way,
                  has_overlap, merge_intervals, select_events)

# P7's 10 ms, the 28 round trips of a move beside a small MTU, and a polling recorder.
DELAY_ALLOWANCE_NS = 150_000_000
SIGNAL_ALLOWANCE_NS = 2 * SECOND_NS + DELAY_ALLOWANCE_NS
# A busy machine stalls a frame's processes about as long as it stalls the recorder.
STALL_FACTOR = 4
# While a host's disk has the stage on the left, no other may have one from the right on.
BARRIERS = {"legacy": "committed", "expanded": "committed", "switched": "contracted"}
MAX_EXAMPLE_COUNT = 4
MAX_BURST_GAP_NS = 500_000_000
# P7's 10 ms and the 6 round trips of a lease, a drain and a probe.
MIN_ATTRIBUTED_DELAY_NS = 34_000_000
MEASUREMENT_TYPES = ("disk", "stall", "environment", "export")


def format_delays(delays_ns):
    return ", ".join(f"{cause} {delay_ns / 1e6:.0f} ms" for cause, delay_ns in delays_ns.items())


class Verdict:
    def __init__(self):
        self.counts = collections.Counter()
        self.excused_losses = collections.Counter()
        self.undisturbed_delays_ns = []
        # (delay_ns less the environment's, sent_ns, description), without a fault on the way.
        self.unexplained_delays = []
        # (violation, subject) -> [(time_ns, detail)]
        self.violations = collections.defaultdict(list)

    def add_violation(self, name, subject, time_ns, detail=""):
        self.violations[name, subject].append((time_ns, detail))

    def count_violations(self):
        counts = collections.Counter()
        for (name, _), cases in self.violations.items():
            counts[name] += len(cases)
        return counts


class Judge:
    def __init__(self, record):
        self._record = record
        self._vms = record.plan.vms + record.plan.flooders
        self._events = [event for event in record.events if event["type"] != "environment"]
        self._environment = Environment(record)
        self._stalls = [(event["start_ns"], event["end_ns"])
                        for event in select_events(record.events, "stall")]
        self._max_stall_ns = max((end - start for start, end in self._stalls), default=0)
        self._get_way = functools.cache(
            lambda source, destination: Way(record.plan, self._events, self._vms[source],
                                            self._vms[destination]))
        self._peers = [[peer.index for peer in record.plan.list_peers(vm)] for vm in self._vms]
        self._sent = {row[1:3]: row for row in iterate_rows(record.sent, SENT_ROW_LENGTH)}
        self._arrivals, self._signals, self._suspected = {}, {}, set()
        self._second_port_copies = set()
        self._policy = Policy(self._vms, self._events)
        self._unmanaged_intervals = [list_unmanaged_intervals(self._events, record.plan, host)
                                     for host in record.plan.hosts]
        self._verdict = Verdict()

    def judge_record(self):
        self._check_receptions()
        for row in self._sent.values():
            for destination in self._peers[row[1]] if row[3] == BROADCAST else [row[3]]:
                self._check_permission(row, destination)
        self._check_stages()
        self._check_stage_timeouts()
        self._check_refusals()
        check_edits(self._record.plan, self._events, self._verdict)
        for event in select_events(self._events, "failure"):
            self._verdict.add_violation("operation failed", event["message"], event["start_ns"])
        if not self._arrivals:
            self._verdict.add_violation("operation failed", "no frame was delivered", 0)
        return self._verdict

    def _check_permission(self, row, destination):
        sent_ns, source, number = row[:3]
        way = self._get_way(source, destination)
        arrival_ns = self._arrivals.get((source, number, destination))
        permission = self._policy.get_permission(
            row, destination, way,
            lambda: arrival_ns or self._get_due_time_ns(way, sent_ns, DELAY_ALLOWANCE_NS))
        if permission is Permission.ALLOWED:
            self._check_copy(row, destination)
        elif permission is Permission.UNDEFINED:
            self._verdict.counts["with an undefined permission"] += 1
        elif arrival_ns is None:
            self._verdict.counts["denied"] += 1
        elif has_overlap(way.unmanaged_destinations, sent_ns, arrival_ns):
            self._verdict.counts["denied, but delivered by an unmanaged host"] += 1
        else:
            self._report("P2 rule bypassed", row, destination)

    def _describe_copy(self, row, receiver):
        sent_ns, source, number, destination, flow, ip_size, _ = row
        hosts = ["/".join(f"h{host}" for host in hosts)
                 for hosts in self._get_way(source, receiver).list_hosts(sent_ns, sent_ns)]
        flow_name = "broadcast" if destination == BROADCAST else f"flow {flow}"
        return (f"{self._vms[source].name} on {hosts[0]} to {self._vms[receiver].name} on "
                f"{hosts[1]}", f"frame {number}, {flow_name}, {ip_size} bytes")

    def _report(self, name, row, receiver, detail=""):
        subject, frame = self._describe_copy(row, receiver)
        self._verdict.add_violation(name, subject, row[0], frame + detail)

    def _check_receptions(self):
        """No fault excuses any of these."""
        highest_numbers = {}
        for time_ns, receiver, kind, source, number, value in iterate_rows(self._record.received,
                                                                           RECEIVED_ROW_LENGTH):
            row = self._sent.get((source, number))
            if kind == KIND_UNKNOWN or row is None:
                self._verdict.add_violation("P2 foreign frame", self._vms[receiver].name, time_ns,
                                            f"kind {kind}, value {value:#x}")
            elif kind == KIND_HOST_STACK:
                self._check_host_stack(row, receiver, time_ns)
            elif kind != KIND_FRAME:
                if receiver != source:
                    self._report("P2 misdelivered", row, receiver, ", its signal")
                elif kind == KIND_SUSPECTED:
                    self._suspected.add((source, number))
                else:
                    self._signals.setdefault((source, number), (time_ns, value))
            else:
                if value != row[6]:
                    self._report("P6 corrupted", row, receiver)
                self._check_frame(row, receiver, time_ns, highest_numbers)

    def _check_frame(self, row, receiver, time_ns, highest_numbers):
        source, number = row[1:3]
        if receiver not in (self._peers[source] if row[3] == BROADCAST else [row[3]]):
            self._check_flooded_copy(row, receiver, time_ns)
        elif (source, number, receiver) in self._arrivals:
            if not self._claim_second_port_copy(row, receiver,
                                                self._arrivals[source, number, receiver]):
                self._report("P6 duplicated", row, receiver)
        else:
            self._arrivals[source, number, receiver] = time_ns
            self._policy.add_arrival(row, receiver, time_ns)
            flow = (source, receiver, row[3], row[4])
            if number > highest_numbers.get(flow, -1):
                highest_numbers[flow] = number
            elif not has_overlap(self._get_way(source, receiver).unmanaged_moves, row[0],
                                 time_ns):
                self._report("P3 reordered", row, receiver,
                             f", after frame {highest_numbers[flow]}")

    def _claim_second_port_copy(self, row, receiver, arrival_ns):
        """Returns whether a move's second port explains this copy: one for each broadcast."""
        key = (*row[1:3], receiver)
        if (row[3] != BROADCAST or key in self._second_port_copies
                or not has_overlap(self._get_way(row[1], receiver).second_ports, row[0],
                                   arrival_ns)):
            return False
        self._second_port_copies.add(key)
        return True

    def _check_flooded_copy(self, row, receiver, time_ns):
        """A Linux bridge floods a unicast frame within its network, where the rules still apply."""
        way = self._get_way(row[1], receiver)
        if receiver == row[1] and self._claim_second_port_copy(row, receiver, time_ns):
            return
        if (receiver not in self._peers[row[1]]
                or self._vms[receiver].host not in self._record.plan.kernel_hosts):
            self._report("P2 misdelivered", row, receiver)
        elif (self._policy.get_permission(row, receiver, way, lambda: time_ns) is Permission.DENIED
              and not has_overlap(way.unmanaged_destinations, row[0], time_ns)):
            self._report("P2 rule bypassed", row, receiver, ", flooded")

    def _check_host_stack(self, row, host, time_ns):
        if has_overlap(self._unmanaged_intervals[host], row[0], time_ns):
            self._verdict.counts["at an unmanaged host's stack"] += 1
        else:
            self._verdict.add_violation("P2 host stack", f"h{host}", row[0],
                                        f"frame {row[2]} of {self._vms[row[1]].name}")

    def _get_due_time_ns(self, way, sent_ns, allowance_ns):
        due_ns = way.get_due_time_ns(sent_ns, allowance_ns)
        first = bisect.bisect_left(self._stalls, (sent_ns - self._max_stall_ns,))
        last = bisect.bisect(self._stalls, (due_ns, math.inf))
        stall_ns = max((end_ns - start_ns for start_ns, end_ns in self._stalls[first:last]
                        if sent_ns <= end_ns), default=0)
        return way.get_due_time_ns(sent_ns, allowance_ns + STALL_FACTOR * stall_ns)

    def _check_copy(self, row, destination):
        sent_ns, source, number = row[:3]
        way, verdict = self._get_way(source, destination), self._verdict
        arrival_ns = self._arrivals.get((source, number, destination))
        signal = self._signals.get((source, number))
        verdict.counts["expected"] += 1
        if signal and not has_overlap(way.unmanaged_sources, sent_ns, sent_ns):
            self._check_signal(row, destination, way, *signal, arrival_ns is not None)
        if arrival_ns is not None:
            verdict.counts["delivered"] += 1
            if number % 8 == 0 and not has_overlap(way.blockages, sent_ns, arrival_ns):
                verdict.undisturbed_delays_ns.append(arrival_ns - sent_ns)
            if arrival_ns - sent_ns > MIN_ATTRIBUTED_DELAY_NS:
                self._check_delay(row, destination, way, arrival_ns)
        elif not signal:
            self._check_loss(row, destination, way)

    def _check_delay(self, row, destination, way, arrival_ns):
        """The environment's delays describe a late frame, and do not excuse it."""
        sent_ns = row[0]
        delay_ns = arrival_ns - sent_ns
        is_late = (delay_ns > DELAY_ALLOWANCE_NS
                   and arrival_ns > self._get_due_time_ns(way, sent_ns, DELAY_ALLOWANCE_NS))
        is_undisturbed = not has_overlap(way.blockages, sent_ns, arrival_ns)
        if not is_late and not is_undisturbed:
            return
        delays_ns = self._environment.measure_delays(
            itertools.chain(*way.list_hosts(sent_ns, arrival_ns)), sent_ns, arrival_ns)
        detail = f", after {delay_ns / 1e6:.0f} ms; meanwhile {format_delays(delays_ns)}"
        if is_late:
            due_ns = self._get_due_time_ns(way, sent_ns,
                                           DELAY_ALLOWANCE_NS + max(delays_ns.values()))
            self._verdict.counts["late, but due with the environment's delay"] += (
                arrival_ns <= due_ns)
            self._report("P7 delayed", row, destination, detail + (
                ", which explains it" if arrival_ns <= due_ns else ""))
        if is_undisturbed and delay_ns - max(delays_ns.values()) > MIN_ATTRIBUTED_DELAY_NS:
            self._verdict.unexplained_delays.append(
                (delay_ns - max(delays_ns.values()), sent_ns,
                 ", ".join(self._describe_copy(row, destination)) + detail))

    def _check_loss(self, row, destination, way):
        sent_ns, source, number, _, _, ip_size, _ = row
        due_ns = self._get_due_time_ns(way, sent_ns, DELAY_ALLOWANCE_NS)
        may_be_too_big = ip_size > way.get_lowest_mtu(sent_ns, due_ns)
        if may_be_too_big and way.may_drop_oversize_frame(ip_size, sent_ns, due_ns):
            self._verdict.excused_losses["size at an unmanaged host"] += 1
            return
        if may_be_too_big:
            due_ns = self._get_due_time_ns(way, sent_ns, SIGNAL_ALLOWANCE_NS)
        if cause := way.find_loss_cause(sent_ns, due_ns):
            self._verdict.excused_losses[cause] += 1
        elif may_be_too_big and (source, number) in self._suspected:
            self._verdict.counts["refused"] += 1
        else:
            self._report("P5 no signal" if may_be_too_big else "P1/P6 lost", row, destination)

    def _check_signal(self, row, destination, way, signal_ns, mtu, is_delivered):
        sent_ns, ip_size = row[0], row[5]
        lowest_mtu = way.get_lowest_mtu(sent_ns, signal_ns)
        if way.is_remembered_mtu(mtu, sent_ns, signal_ns):
            lowest_mtu = mtu
        detail = f", MTU {mtu} after {(signal_ns - sent_ns) / 1e6:.0f} ms"
        if not lowest_mtu <= mtu < ip_size:
            self._report("P5 false signal", row, destination, f"{detail}, {lowest_mtu} fits")
        elif not is_delivered:
            self._verdict.counts["refused"] += 1
            if (signal_ns - sent_ns > SIGNAL_ALLOWANCE_NS
                    and signal_ns > self._get_due_time_ns(way, sent_ns, SIGNAL_ALLOWANCE_NS)):
                self._report("P5 late signal", row, destination, detail)
        elif not way.may_lack_receipts(sent_ns, signal_ns):
            self._report("P5 signal for a delivered frame", row, destination, detail)

    def _check_stages(self):
        samples = select_events(self._events, "disk")
        commands = select_events(self._events, "stage")
        for command, following in itertools.zip_longest(commands, commands[1:]):
            for sample in samples:
                if (get_completion_ns(command) < sample["start_ns"]
                        and (not following or sample["end_ns"] < following["start_ns"])
                        and not has_overlap(self._unmanaged_intervals[sample["host"]],
                                            command["end_ns"], sample["end_ns"])):
                    self._verdict.counts["confirmed stages read from disk"] += 1
                    if sample["stage"] != command["stage"]:
                        self._verdict.add_violation(
                            "P4 stage not saved", f"h{sample['host']}", sample["start_ns"],
                            f"{sample['stage']} on disk, {command['stage']} confirmed")
        for host in self._record.plan.hosts:
            for first, second in itertools.pairwise(
                    sample for sample in samples if sample["host"] == host):
                if first["epoch"] == second["epoch"] and first["stage"] in BARRIERS:
                    self._check_barrier(first, second, samples)

    def _check_stage_timeouts(self):
        """P4 lets a rollout stall, but only while a host or the control plane is unavailable."""
        faults = select_events(self._events, *OUTAGE_TYPES) + [
            fault for fault in select_events(self._events, "control")
            if len(fault["names"]) > 1 or fault["names"][0] not in CONTROLLER_NAMES + ETCD_NAMES]
        outages = merge_intervals((fault["start_ns"], fault["end_ns"] + RECOVERY_NS)
                                  for fault in faults)
        for timeout in select_events(self._events, "stage_timeout"):
            if not any(start_ns <= timeout["start_ns"] + RECOVERY_NS and timeout["end_ns"] <= end_ns
                       for start_ns, end_ns in outages):
                self._verdict.add_violation("operation failed", timeout["message"],
                                            timeout["start_ns"])

    def _check_refusals(self):
        """An owner change needs the control plane, every peer, and the end of its host's moves."""
        causes = [(event["start_ns"], event["end_ns"] + SLOW_RETIREMENT_NS)
                  for event in select_events(self._events, *OUTAGE_TYPES, *PATH_FAULT_TYPES,
                                             "handover", "control", "agent", "move")]
        for refusal in select_events(self._events, "refusal"):
            if not has_overlap(causes, refusal["start_ns"], refusal["end_ns"]):
                self._verdict.add_violation("operation failed", refusal["message"],
                                            refusal["start_ns"])

    def _check_barrier(self, first, second, samples):
        for other in samples:
            if (first["end_ns"] < other["start_ns"] and other["end_ns"] < second["start_ns"]
                    and STAGES.index(other["stage"]) >= STAGES.index(BARRIERS[first["stage"]])):
                self._verdict.add_violation(
                    "P4 barrier passed", f"h{other['host']}", other["start_ns"],
                    f"{other['stage']} while h{first['host']} has {first['stage']}")


def format_verdict(record, verdict):
    """Times are seconds since traffic started."""
    origin_ns = next((event["start_ns"] for event in select_events(record.events, "origin")), 0)

    def format_counts(counts):
        return ", ".join(f"{count:,} {name}" for name, count in sorted(counts.items())) or "none"

    injected = collections.Counter(event["type"] for event in record.events
                                   if event["type"] not in MEASUREMENT_TYPES
                                   and event["type"] not in ("origin", "failure"))
    lines = [f"injected: {format_counts(injected)}", f"copies: {format_counts(verdict.counts)}",
             f"lost to a fault on their way: {format_counts(verdict.excused_losses)}"]
    if delays := sorted(verdict.undisturbed_delays_ns):
        lines.append("delay without a fault on the way: " + ", ".join(
            f"{name} {delays[int(share * (len(delays) - 1))] / 1e6:.1f} ms"
            for name, share in (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1))))
    lines.append("longest delays of the environment: "
                 + format_delays(Environment(record).find_longest_delays(origin_ns)))
    if verdict.unexplained_delays:
        _, sent_ns, description = max(verdict.unexplained_delays)
        lines.append(f"over {MIN_ATTRIBUTED_DELAY_NS / 1e6:.0f} ms beyond the environment's delay: "
                     f"{len(verdict.unexplained_delays):,} copies; the worst at "
                     f"{(sent_ns - origin_ns) / 1e9:.3f} s: {description}")
    for name, count in sorted(verdict.count_violations().items()):
        lines.append(f"VIOLATION {name}: {count:,}")
        groups = sorted((min(cases), max(cases)[0], len(cases), subject)
                        for (other, subject), cases in verdict.violations.items() if other == name)
        lines += [f"  {(first_ns - origin_ns) / 1e9:.3f} to {(last_ns - origin_ns) / 1e9:.3f} s: "
                  f"{case_count:,} x {subject}; first: {detail}"
                  for (first_ns, detail), last_ns, case_count, subject
                  in groups[:MAX_EXAMPLE_COUNT]]
    lines.append(f"{'FAILED' if verdict.violations else 'PASSED'}: seed {record.plan.seed}")
    return "\n".join(lines)


def format_violations(record, verdict):
    """Lists every burst of violations with one name and subject, in the order of time."""
    origin_ns = select_events(record.events, "origin")[0]["start_ns"]
    bursts = []
    for (name, subject), cases in verdict.violations.items():
        for first_ns, last_ns in merge_intervals(((case[0], case[0]) for case in cases),
                                                 MAX_BURST_GAP_NS):
            burst = sorted(case for case in cases if first_ns <= case[0] <= last_ns)
            bursts.append((first_ns, last_ns, f"{name}: {len(burst):,} x {subject}; {burst[0][1]}"))
    return "".join(f"{(first_ns - origin_ns) / 1e9:.3f} to {(last_ns - origin_ns) / 1e9:.3f} s: "
                   f"{text}\n" for first_ns, last_ns, text in sorted(bursts))


def format_fault_log(record):
    origin_ns = select_events(record.events, "origin")[0]["start_ns"]
    return "".join(
        " ".join(f"{key[:-3]}={(value - origin_ns) / 1e9:.3f}" if key.endswith("_ns")
                 else f"{key}={record.plan.vms[value].name if key == 'vm' else value}"
                 for key, value in event.items()) + "\n"
        for event in sorted(record.events, key=lambda event: event["start_ns"])
        if event["type"] not in (*MEASUREMENT_TYPES, "edit"))
