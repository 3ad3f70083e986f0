"""Checks the exports against the edits: each key is a register with one writer."""

import collections

from plan import EDITED_VM
from ways import select_events

# With these exit statuses an edit has taken effect, or may do so at any later time.
ACKNOWLEDGED_STATUS, UNKNOWN_STATUS = 0, 1
REFUSED_STATUS = 3


def check_edits(plan, events, verdict):
    acknowledged_values = collections.defaultdict(lambda: None, {f"tags/{EDITED_VM}": None})
    unknown_values = collections.defaultdict(set)
    for event in select_events(events, "edit", "export"):
        if event["type"] == "export":
            verdict.counts["exports"] += 1
            for key, expected_value in acknowledged_values.items():
                value = event["values"].get(key)
                if value != expected_value and value not in unknown_values[key]:
                    verdict.add_violation("edit lost", key, event["start_ns"],
                                          f"{value} exported, {expected_value} acknowledged")
            if event["is_final"]:
                check_final_hosts(plan, events, event, verdict)
        elif event["status"] == ACKNOWLEDGED_STATUS:
            verdict.counts["acknowledged edits"] += 1
            acknowledged_values[event["key"]] = event["value"]
        elif event["status"] == UNKNOWN_STATUS:
            unknown_values[event["key"]].add(event["value"])
        else:
            acknowledged_values.setdefault(event["key"])
            if event["status"] != REFUSED_STATUS:
                verdict.add_violation("operation failed", f"edit of {event['key']}",
                                      event["start_ns"], f"exit status {event['status']}")


def check_final_hosts(plan, events, export, verdict):
    hosts = {vm.name: vm.host for vm in plan.vms} | {
        plan.vms[move["vm"]].name: move["new_host"] for move in select_events(events, "move")}
    for name, host in hosts.items():
        if (value := export["values"].get(f"host/{name}")) != f"h{host}":
            verdict.add_violation("edit lost", f"host/{name}", export["start_ns"],
                                  f"{value} exported, the guest is on h{host}")
