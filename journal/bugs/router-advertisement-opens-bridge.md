# One IPv6 router advertisement during a restart switches off a bridged guest's isolation

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** a guest on a bridge without addresses above its TAP device (docs/datapath.md), and default sysctls on the host. It sends one
router advertisement while `overlayd` restarts, as any guest with radvd may.

**Observed** (3 of 3 runs), 4 s after the start: the host's service gets 10 of 10 datagrams, and a guest of network b gets 10 of 10 frames
through the tunnel port. No error in `status`.
The address lasts as long as the guest chooses, and it can now renew it. The journal's cost names only the time while `overlayd` is down.

**Cause:** the bridge takes a SLAAC address, and `is_used_by_host` (src/io/tap/stack_isolation.cc) counts every address that is not
link-local as the operator's. Ignore autoconfigured addresses, or remember the verdict.

**Fix:** Only an IPv4 address or a permanent global IPv6 address makes a bridge the host's.

**Cost:** That caused [dynamic-address-host-cut-off](dynamic-address-host-cut-off.md), whose fix refines the rule.

**Tests:** `tests/regression/devices/router-advertisement-opens-bridge.py`.
