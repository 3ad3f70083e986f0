# `trace` answers `forwarded` for a VM whose host is dead and absent

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** kill the destination's `overlayd`, wait until `status` lists it as absent and every lease has expired, and trace an idle pair.

**Cause:** `run_trace` (src/controller/trace.cc) asks only the source host, which knows nothing about an idle peer, and does not consult the destination's presence.

**Fix:** The controller replaces `forwarded` by `destination_host_absent` or `destination_port_failed` from the hosts' presence.

**Cost:** A host that has lost only its controllers still forwards, and is reported as absent too.

**Tests:** `tests/regression/operator/trace-forwarded-to-dead-host.py`.
