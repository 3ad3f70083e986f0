# `take-over` accepts an FRR host without `learning off` while its network has no remote VM

**Status:** open. **Severity:** 1.

Found by an independent model tester of the clients and connectors.

**Trigger:** An FRR host's VXLAN port lacks `learning off`, and has no remote entry at the take-over. Its guest later migrates to an unmanaged host.

**Observed:** `take-over` succeeds, although docs/platforms/evpn.md says that it refuses the host. After the migration and QEMU's five announcements,
the guest is unreachable until it sends again.

**Cause:** `check_remote_entries` (src/adopt/preconditions.cc) detects a routing daemon only by its remote entries, and nothing repeats the check. The
guest's entry is sticky, so FRR installs a sticky entry on the new host, whose bridge ignores the announcements.

**Test:** `tests/regression/connectors/learning-tunnel-port-passes-take-over.py`, an expected failure.
