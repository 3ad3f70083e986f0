# A VM that reused a deleted one's addresses inherited its connections

Status: fixed. Severity 1. Found in a review of [the ports' marks](../port-marks.md).

**Trigger and effect:** A reported VM without a UUID is deleted while the agent is down or slow, and another starts on the same host with its addresses. The first one's peers then reach it past the rules.

**Cause:** A table belonged to the VM's entry, and only a report could end that entry.

**Fix:** The table records its guest's port, and the carrier count of its TAP devices. `overlayd` empties it before another port gets the VM's identity. That needs neither the agent nor a controller.

**Cost:** A reported guest that is saved and restored while the agent is down loses its table, as it already did with a running agent.

**Test:** `test_successor_inherits_no_flow_if_the_agent_misses_the_deletion` in `tests/rule_operation`.
