"""Judges a record of recorded_fleet.py.

Nothing excuses a frame that is reordered, repeated, changed or on another network. A loss is
excused only if, while the frame was due, its receiver did not run, a host of its path was not live,
or those hosts could not reach each other.
"""

import array
import bisect
import collections
import json
from pathlib import Path

SECOND_NS = 1_000_000_000
KIND_FRAME, KIND_TOO_BIG, KIND_ANNOUNCEMENT, KIND_UNKNOWN = range(4)
UNDERLAY_MTU, VXLAN_OVERHEAD = 1600, 50
# A frame that was sent this long before a fault can still be in flight when it begins.
IN_FLIGHT_NS = 300_000_000
MAX_DELAY_NS = SECOND_NS
DENIED_SOURCE_TAG, DENIED_DESTINATION_TAG = 7001, 7002
HOST_FAULTS = ("kill", "stop_daemon", "pause", "reboot")
PATH_FAULTS = ("partition", "dead_path", "filter")
DEFINITIONS = ("vm", "flow", "port", "too_big", "owner", "saved_stage", "register")


def read_rows(path, row_length):
    values = array.array("q", path.read_bytes())
    return list(zip(*[iter(values)] * row_length))


class Record:
    """A row of `sent` is (time_ns, flow, number, frame_size, hash, port). A row of `received` is
    (time_ns, vm, port, kind, flow, number, hash or signalled MTU)."""

    def __init__(self, directory):
        directory = Path(directory)
        self.events = json.loads((directory / "events.json").read_text())
        self.sent = read_rows(directory / "sent.bin", 6)
        self.received = read_rows(directory / "received.bin", 7)
        for line in (directory / "stalls.txt").read_text().splitlines():
            start_ns, end_ns = map(int, line.split())
            self.events.append({"type": "recorder_stall", "start_ns": start_ns, "end_ns": end_ns})

    def list_events(self, *types):
        return [event for event in self.events if event["type"] in types]


Violation = collections.namedtuple("Violation", "kind time_ns flow number receiver detail")


class Checker:
    def __init__(self, record):
        self.record = record
        self.origin_ns = record.sent[0][0]
        self.vms = {event["vm"]: event for event in record.list_events("vm")}
        self.flows = {event["flow"]: event for event in record.list_events("flow")}
        self.port_hosts = {event["port"]: event["host"] for event in record.list_events("port")}
        self.moves = record.list_events("move")
        self.faults = record.list_events(*HOST_FAULTS, *PATH_FAULTS)
        self.lifetimes = collections.defaultdict(list)
        for event in record.list_events("start", "stop"):
            if event["type"] == "start":
                self.lifetimes[event["vm"]].append([event["start_ns"], 1 << 62, event["host"]])
            else:
                self.lifetimes[event["vm"]][-1][1] = event["start_ns"]
        self.violations = []
        self.counts = collections.Counter()

    def list_hosts(self, vm, time_ns):
        """Returns the host of `vm`, and the other hosts of its current or just finished moves."""
        start_ns, _, host = ([life for life in self.lifetimes[vm] if life[0] <= time_ns]
                             or self.lifetimes[vm][:1] or [(0, 0, -1)])[-1]
        hosts = set()
        for move in self.moves:
            if move["vm"] == vm and start_ns <= move["start_ns"] <= time_ns + IN_FLIGHT_NS:
                if time_ns < move["end_ns"] + SECOND_NS:
                    hosts.update(move["hosts"])
                if not move.get("is_cancelled", True) and move["resume_ns"] <= time_ns:
                    host = move["hosts"][1]
        return hosts | {host}

    def is_ever_unmanaged(self, host, start_ns, end_ns):
        """The samples of `owner` bound each interval in which `host` was certainly adopted."""
        return not any(event["host"] == host and event["start_ns"] <= start_ns
                       and end_ns <= event["end_ns"] for event in self.record.list_events("owner"))

    def is_kernel_fragment(self, row):
        """Kernel VXLAN gives a flow's fragments another source port than its whole packets."""
        return self.flows[row[1]]["name"].startswith("fragments") and self.is_ever_unmanaged(
            self.port_hosts[row[5]], row[0], row[0])

    def find_fault(self, flow, receiver, time_ns):
        hosts = self.list_hosts(flow["source"], time_ns) | self.list_hosts(receiver, time_ns)
        names = {f"h{host}" for host in hosts}
        for fault in self.faults:
            if fault["start_ns"] - IN_FLIGHT_NS <= time_ns <= fault["end_ns"]:
                if fault["type"] in HOST_FAULTS:
                    if hosts & set(fault["hosts"]):
                        return fault
                elif names & set(fault["sources"]) and names & set(fault["destinations"]):
                    return fault
        return None

    def is_running(self, vm, start_ns, end_ns):
        return any(life[0] <= start_ns and end_ns < life[1] for life in self.lifetimes[vm])

    def find_first_arrival(self, vm, time_ns, arrival_times):
        """Returns 200 ms after the first frame's arrival in that run of `vm`, at most after 6 s."""
        start_ns = next(life[0] for life in self.lifetimes[vm] if life[0] <= time_ns < life[1])
        index = bisect.bisect(arrival_times[vm], start_ns)
        return min([start_ns + 6 * SECOND_NS, *arrival_times[vm][index:index + 1]]) + SECOND_NS // 5

    def is_denied(self, flow, receiver):
        return (DENIED_SOURCE_TAG in (self.vms[flow["source"]]["tags"] or ())
                and DENIED_DESTINATION_TAG in (self.vms[receiver]["tags"] or ()))

    def get_lowest_mtu(self, flow, time_ns):
        """Returns the smallest limit on the flow's IP packets that the documents give."""
        vm = self.vms[flow["source"]]
        tag_count = len(vm["tags"] or ())
        mtus = [event["effect"]["mtu"] for event in self.record.list_events("mtu")
                if event["start_ns"] - IN_FLIGHT_NS <= time_ns]
        repair_size = 12 if any(event["vni"] == vm["vni"]
                                for event in self.record.list_events("loss_repair")) else 0
        return (min([UNDERLAY_MTU, *mtus]) - VXLAN_OVERHEAD - (tag_count and 4 + 4 * tag_count)
                - repair_size - (flow["link_header_size"] - 14))

    def add_violation(self, kind, time_ns, flow=-1, number=-1, receiver=-1, detail=""):
        self.violations.append(Violation(kind, time_ns, flow, number, receiver, detail))

    def check_record(self):
        self.check_frames()
        self.check_operations()
        return self.violations

    def check_frames(self):
        sent = {(row[1], row[2]): row for row in self.record.sent}
        signals = {(event["flow"], event["number"]): (event["start_ns"], event["mtu"])
                   for event in self.record.list_events("too_big")}
        delivered, highest = collections.defaultdict(set), {}
        arrival_times = collections.defaultdict(list)
        for time_ns, receiver, port, kind, flow_id, number, value in self.record.received:
            if kind == KIND_ANNOUNCEMENT:
                continue
            row, flow = sent.get((flow_id, number)), self.flows.get(flow_id)
            if kind == KIND_UNKNOWN or row is None:
                self.add_violation("unknown", time_ns, receiver=receiver)
                continue
            keys = row[0], flow_id, number, receiver
            if self.vms[receiver]["vni"] != self.vms[flow["source"]]["vni"]:
                self.add_violation("leak", *keys)
            elif kind == KIND_TOO_BIG:
                if receiver == flow["source"]:
                    signals.setdefault((flow_id, number), (time_ns, value))
            elif value != row[4]:
                self.add_violation("changed", *keys)
                delivered[flow_id, receiver].add(number)
            elif receiver == flow["source"]:
                self.add_violation("reflected", *keys)
            elif self.is_denied(flow, receiver):
                if not self.is_ever_unmanaged(self.port_hosts[port], row[0], time_ns):
                    self.add_violation("rule_bypassed", *keys)
            elif flow["destination"] not in (None, receiver):
                self.counts["flooded"] += 1
            elif number in delivered[flow_id, receiver]:
                self.add_violation("repeated", *keys, f"after {(time_ns - row[0]) / 1e9:.3f} s")
            else:
                delivered[flow_id, receiver].add(number)
                self.counts["delivered"] += 1
                arrival_times[receiver].append(time_ns)
                if number < highest.get((flow_id, receiver), -1) and self.is_kernel_fragment(row):
                    self.counts["reordered_by_kernel_vxlan"] += 1
                elif number < highest.get((flow_id, receiver), -1):
                    self.add_violation("reordered", *keys, f"behind {highest[flow_id, receiver]}, "
                                       f"after {(time_ns - row[0]) / 1e9:.3f} s")
                else:
                    highest[flow_id, receiver] = number
                if (time_ns - row[0] > MAX_DELAY_NS and self.is_running(receiver, row[0], time_ns)
                        and not self.find_fault(flow, receiver, row[0])
                        and not self.find_fault(flow, receiver, time_ns - MAX_DELAY_NS)):
                    self.add_violation("late", *keys, f"after {(time_ns - row[0]) / 1e9:.3f} s")
        receivers = {flow_id: [
            vm for vm in self.vms if vm != flow["source"] and flow["destination"] in (None, vm)
            and self.vms[vm]["vni"] == self.vms[flow["source"]]["vni"]
            and not self.is_denied(flow, vm)] for flow_id, flow in self.flows.items()}
        for time_ns, flow_id, number, frame_size, _, _ in self.record.sent:
            flow, signal = self.flows[flow_id], signals.get((flow_id, number))
            ip_size = frame_size - flow["link_header_size"]
            if signal:
                self.counts["signalled"] += 1
                if ip_size <= signal[1] or ip_size <= 1200:
                    self.add_violation("false_signal", time_ns, flow_id, number, flow["source"],
                                       f"size {ip_size}, MTU {signal[1]}")
                continue
            for receiver in receivers[flow_id]:
                if number in delivered[flow_id, receiver]:
                    continue
                if not (self.is_running(receiver, time_ns, time_ns + IN_FLIGHT_NS)
                        and self.is_running(flow["source"], time_ns, time_ns + IN_FLIGHT_NS)):
                    continue
                if fault := self.find_fault(flow, receiver, time_ns):
                    self.counts["lost_in_fault"] += 1
                    fault.setdefault("losses", {}).setdefault(
                        f"{flow['source']}>{receiver}", []).append(time_ns)
                elif time_ns < self.find_first_arrival(receiver, time_ns, arrival_times):
                    self.add_violation("lost_to_new_vm", time_ns, flow_id, number, receiver)
                else:
                    is_large = ip_size > 1400 and ip_size > self.get_lowest_mtu(flow, time_ns)
                    self.add_violation("no_signal" if is_large else "lost", time_ns,
                                       flow_id, number, receiver, f"size {ip_size}")

    def check_operations(self):
        for event in self.record.list_events("failure"):
            self.add_violation("failure", event["start_ns"], detail=event["message"])
        # A register's read must return its last acknowledged write, or a later uncertain one.
        allowed_values = {}
        for event in self.record.list_events("register"):
            key, value = event["key"], event["value"]
            if "status" not in event:
                if value not in allowed_values.get(key, [value]):
                    self.add_violation("lost_edit", event["start_ns"], detail=f"{key} is {value}")
            elif event["status"] == 0:
                allowed_values[key] = [value]
            elif event["status"] in (1, 4) and key in allowed_values:
                allowed_values[key].append(value)
        for event in self.record.list_events("saved_stage"):
            if event["stage"] != event["confirmed_stage"]:
                self.add_violation("unsaved_stage", event["start_ns"], detail=str(event))

    def get_max_delay_s(self, flow):
        send_times = {row[2]: row[0] for row in self.record.sent if row[1] == flow}
        return max((row[0] - send_times[row[5]] for row in self.record.received
                    if row[3:5] == (KIND_FRAME, flow)), default=0) / SECOND_NS

    def is_in_unmanaged_move(self, vms, start_ns, end_ns):
        """Such a move's faults are documented, so the timeline marks them. They still count."""
        return any(move["vm"] in vms and move["start_ns"] - IN_FLIGHT_NS <= start_ns
                   and end_ns <= move.get("resume_ns", 0) + 3 * SECOND_NS
                   and any(self.is_ever_unmanaged(host, move["start_ns"], move["end_ns"])
                           for host in move["hosts"]) for move in self.moves)

    def format_event(self, event):
        def format_value(key, value):
            if key == "losses":
                return ",".join(f"{pair}:x{len(times)}@{(times[0] - self.origin_ns) / 1e9:.2f}-"
                                f"{(times[-1] - self.origin_ns) / 1e9:.2f}"
                                for pair, times in value.items())
            return f"{(value - self.origin_ns) / 1e9:.3f}" if key.endswith("_ns") else value

        return " ".join([format_value("_ns", event["start_ns"]),
                         format_value("_ns", event["end_ns"]),
                         event["type"],
                         *
                         (f"{key}={format_value(key, value)}".replace("\n", " | ") for key,
                          value in event.items()
                          if key
                          not
                          in ("type", "start_ns", "end_ns") and
                          not (key == "output" and event.get("status") == 0))])

    def format_timeline(self):
        """Returns the events and the groups of violations, in the order of their times."""
        groups = collections.defaultdict(list)
        for violation in sorted(self.violations, key=lambda violation: violation.time_ns):
            source = self.flows.get(violation.flow, {}).get("source", -1)
            runs = groups[violation.kind, source, violation.receiver]
            if not runs or violation.time_ns - runs[-1][-1].time_ns > SECOND_NS:
                runs.append([])
            runs[-1].append(violation)
        lines = [(event["start_ns"], self.format_event(event)) for event in self.record.events
                 if event["type"] not in DEFINITIONS and event["end_ns"] >= self.origin_ns]
        for (kind, source, receiver), runs in groups.items():
            for run in runs:
                first = run[0]
                names = collections.Counter(self.flows[entry.flow]["name"] for entry in run
                                            if entry.flow >= 0)
                hosts = [",".join(f"h{host}" for host in sorted(self.list_hosts(vm, first.time_ns)))
                         for vm in (source, receiver)]
                mark = "(unmanaged move)" if self.is_in_unmanaged_move(
                    (source, receiver), first.time_ns, run[-1].time_ns) else "!!"
                lines.append((first.time_ns, (
                    f"{(first.time_ns - self.origin_ns) / 1e9:.3f} "
                    f"{(run[-1].time_ns - self.origin_ns) / 1e9:.3f}   {mark} {kind} x{len(run)} "
                    f"vm{source}@{hosts[0]} > vm{receiver}@{hosts[1]} {dict(names)} "
                    f"flow {first.flow} number {first.number} {first.detail}")))
        return "\n".join(line for _, line in sorted(lines))

    def format_summary(self):
        kinds = collections.Counter(violation.kind for violation in self.violations)
        return f"sent {len(self.record.sent)}, {dict(self.counts)}, violations {dict(kinds)}"


def check_planted_faults(record):
    """Plants each kind of violation in `record`, and returns the kinds that the checker misses."""
    checker = Checker(record)
    baseline = collections.Counter(violation.kind for violation in checker.check_record())
    faulty_flows = {violation.flow for violation in checker.violations}
    sent = {(row[1], row[2]): row for row in record.sent}
    indexes = [index for index, row in enumerate(record.received)
               if row[3] == KIND_FRAME and checker.flows[row[4]]["destination"] == row[1]
               and row[4] not in faulty_flows and sent[row[4], row[5]][3] < 1200
               and not checker.is_denied(checker.flows[row[4]], row[1])]
    index = next(
        index for index in indexes[len(indexes) // 50:]
        if not checker.find_fault(
            checker.flows[record.received[index][4]],
            record.received[index][1],
            record.received[index][0]))
    row, rows = record.received[index], record.received
    later_index = next(later for later in indexes if later > index and rows[later][4] == row[4])
    source = checker.flows[row[4]]["source"]
    stranger = next(vm for vm, entry in checker.vms.items()
                    if entry["vni"] != checker.vms[source]["vni"])
    times = {"start_ns": row[0], "end_ns": row[0]}
    plants = {
        "lost": (rows[:index] + rows[index + 1:], []),
        "repeated": (rows + [row], []),
        "reordered": (rows[:index] + rows[index + 1:later_index + 1] + [row]
                      + rows[later_index + 1:], []),
        "changed": (rows[:index] + [(*row[:6], 0)] + rows[index + 1:], []),
        "leak": (rows + [(row[0], stranger, *row[2:])], []),
        "reflected": (rows + [(row[0], source, *row[2:])], []),
        "false_signal": (rows + [(row[0], source, 0, KIND_TOO_BIG, *row[4:6], 1486)], []),
        "lost_edit": (rows, [{"type": "register", "key": "k", "value": 1, "status": 0, **times},
                             {"type": "register", "key": "k", "value": 0, **times}]),
        "unsaved_stage": (rows, [{"type": "saved_stage", "stage": "legacy",
                                  "confirmed_stage": "switched", **times}]),
    }
    if signal := next((row for row in rows if row[3] == KIND_TOO_BIG
                       and checker.flows[row[4]]["destination"] is not None), None):
        plants["no_signal"] = ([row for row in rows if row[3:6] != signal[3:6]], [])
    for owner in record.list_events("owner"):
        port = next((port for port, host in checker.port_hosts.items() if host == owner["host"]), 0)
        for time_ns, flow, number, _, frame_hash, _ in record.sent:
            receiver = checker.flows[flow]["destination"]
            if (port and receiver is not None and owner["start_ns"] < time_ns < owner["end_ns"]
                    and checker.is_denied(checker.flows[flow], receiver)):
                plants["rule_bypassed"] = (
                    rows + [(time_ns, receiver, port, KIND_FRAME, flow, number, frame_hash)], [])
                break
    events, missed_kinds = record.events, []
    for kind, (record.received, extra_events) in plants.items():
        record.events = events + extra_events
        found = collections.Counter(violation.kind for violation in Checker(record).check_record())
        print(f"planted {kind}: found {dict(found - baseline)}")
        if found - baseline != {kind: 1}:
            missed_kinds.append(kind)
    return missed_kinds
