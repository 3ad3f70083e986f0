# An etcd restore makes live `overlayd-geneve` hosts exit with status 3

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** in the backup, a host shares a network with an exempt gateway. Later that ends (the script removes the
gateway; moving or removing the host's VM does the same by the code), and the host is handed over to
`overlayd-geneve`, as the runbook allows. Then etcd is restored by the runbook.

**Observed:** both hosts exit 3 as they reconnect: "controller refused this build: host 'h1' cannot share a network
with exempt host 'gateway'". `apply --wait --skip-absent` exits 0, and 0 of 50 frames are delivered.

**Cause:** the join judged the build by the stale inventory, and `overlayd` exited on that verdict even if it
was live.

**Fix:** a stale inventory gives no verdict. The check for exempt peers is skipped, and other refusals are
sent as UNAVAILABLE or DATA_LOSS, on which no release exits or stops trusting its disk. A live `overlayd` never exits on a
refusal, but forwards and shows it as its error.

**Cost:** a live host with a refused build gets no tables until it is handed over to another build.

**Test:** `tests/regression/control/restore-ends-geneve-hosts.py`, and
`tests/daemon/test_controller_stream.py`.
