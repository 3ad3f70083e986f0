# The MTU guard refused an `apply` because of a VM that the file removes

Status: fixed. Severity 3. A regression of [mtu-guard-misses-apply](mtu-guard-misses-apply.md), found by an independent model tester of that fix.

**Trigger:** One file removes the only VM of an unmanaged host, and lowers that host's `underlay_mtu`.

**Observed:** Exit status 3, although no remaining VM uses that path.

**Cause:** Removals were marked before the networks of the changed host were listed.

**Fix:** Those networks are listed first. It costs nothing.

**Test:** `tests/regression/control/mtu-guard-counts-removed-vm.py`.
