"""What the networks' rules require of each copy, according to the inventory and the record."""

import bisect
import collections
import enum
import math

from plan import (CLIENT_TAG, CLOSED_PORT_FLOW, DENIED_DESTINATION_TAG, DENIED_SOURCE_TAG,
                  EDITED_PORT_FLOW, SERVER_TAG, STATEFUL_NETWORK)
from ways import has_overlap, select_events


class Permission(enum.Enum):
    ALLOWED = enum.auto()
    DENIED = enum.auto()
    # A rule is being edited, or the receiver's host need not know the connection.
    UNDEFINED = enum.auto()


class Policy:
    def __init__(self, vms, events):
        self._vms = vms
        # (start_ns, end_ns, permission) for the times between the edits of the rule.
        self._edited_port_periods = []
        start_ns, permission = -math.inf, Permission.DENIED
        for event in select_events(events, "rule"):
            self._edited_port_periods.append((start_ns, event["start_ns"], permission))
            start_ns = event["end_ns"]
            permission = Permission.ALLOWED if event["is_allowed"] else Permission.DENIED
        self._edited_port_periods.append((start_ns, math.inf, permission))
        # (client, server, flow) -> [(arrival_ns, sent_ns)], in the order of arrival.
        self._requests = collections.defaultdict(list)

    def add_arrival(self, row, receiver, arrival_ns):
        sent_ns, source, _, destination, flow, *_ = row
        if flow >= 0 and destination == receiver and self._may_open(source, receiver):
            self._requests[source, receiver, flow].append((arrival_ns, sent_ns))

    def _may_open(self, source, destination):
        return CLIENT_TAG in self._vms[source].tags and SERVER_TAG in self._vms[destination].tags

    def get_permission(self, row, receiver, way, get_end_ns):
        """`get_end_ns` returns the latest time at which the receiver's host can judge the copy."""
        sent_ns, source, _, _, flow, *_ = row
        if self._vms[source].network != STATEFUL_NETWORK:
            is_allowed = (DENIED_SOURCE_TAG not in self._vms[source].tags
                          or DENIED_DESTINATION_TAG not in self._vms[receiver].tags)
        elif flow == EDITED_PORT_FLOW:
            return next((permission for start_ns, end_ns, permission in self._edited_port_periods
                         if start_ns <= sent_ns and get_end_ns() <= end_ns), Permission.UNDEFINED)
        elif flow < 0:
            return self._get_reply_permission(self._requests.get((receiver, source, -flow), []),
                                              sent_ns, way, get_end_ns)
        else:
            is_allowed = flow != CLOSED_PORT_FLOW and self._may_open(source, receiver)
        return Permission.ALLOWED if is_allowed else Permission.DENIED

    @staticmethod
    def _get_reply_permission(requests, sent_ns, way, get_end_ns):
        if not (count := bisect.bisect(requests, (sent_ns, math.inf))):
            return Permission.DENIED
        if has_overlap(way.connection_resets, requests[count - 1][1], get_end_ns()):
            return Permission.UNDEFINED
        return Permission.ALLOWED
