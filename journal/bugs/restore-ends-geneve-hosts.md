# An etcd restore makes live `overlayd-geneve` hosts exit with status 3

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** in the backup, a host shares a network with an exempt gateway. Later that ends (the script removes the
gateway; moving or removing the host's VM does the same by the code), and the host is handed over to
`overlayd-geneve`, as the runbook allows. Then etcd is restored by the runbook.

**Observed:** both hosts exit 3 as they reconnect: "controller refused this build: host 'h1' cannot share a network
with exempt host 'gateway'". `apply --wait --skip-absent` exits 0, and 0 of 50 frames are delivered.

**Cause:** `decide_join` (src/controller/host_sessions.cc:86) runs `check_exempt_peers` against the restored
inventory, although line 66 has just found that inventory older than the host's tables. The result is
`FAILED_PRECONDITION` (src/controller/exempt_hosts.cc:102), on which `Daemon::on_stream_closed`
(src/daemon/daemon.cc:325) exits, even if it is live.

**Test:** `tests/regression/control/restore-ends-geneve-hosts.py`, an expected failure.
