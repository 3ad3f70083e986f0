# A host that has adopted itself boots without the gate

Status: fixed. Severity 1. Found by a developer, while documenting how a host joins above `switched`.

**Cause:** Only `take-over` enabled `overlay-gate.service`. A host that is added as managed adopts itself without one, and so would boot without the [boot filter](../boot-filter.md).

**Fix:** The agent enables the unit when it first sees that `overlayd` has the traffic, and so does the package's `postinst`.

**Test:** `tests/regression/adoption/self-adopted-host-lacks-gate.py`.
