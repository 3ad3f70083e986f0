"""When the kernel, and not overlayd, has the traffic of a host, according to the fault log."""

import math


def get_completion_ns(event):
    """A change that the end of the run has interrupted may go on."""
    return event["end_ns"] if event.get("is_finished", True) else math.inf


def list_unmanaged_intervals(events, plan, host, is_certain=False):
    """A take-over or hand-back changes the owner at an unknown time, so `is_certain` omits them."""
    if host not in plan.kernel_hosts:
        return []
    intervals, start_ns = [], -math.inf
    for event in sorted((event for event in events if event["type"] in ("take_over", "hand_back")
                         and event["host"] == host), key=lambda event: event["start_ns"]):
        end_ns = get_completion_ns(event)
        if event["type"] == "take_over":
            intervals.append((start_ns, event["start_ns"] if is_certain else end_ns))
            start_ns = None
        else:
            start_ns = end_ns if is_certain else event["start_ns"]
    return intervals if start_ns is None else [*intervals, (start_ns, math.inf)]
