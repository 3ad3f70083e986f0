# Dead host blocks fleet hand back

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** One adopted host is dead, and the guests of its network send one broadcast a second. `rollback --hand-back --skip-absent --force` then fails on every live host of that network with "the change was cancelled ...; retry", so with a network that spans the fleet no host returns to the kernel. They stay unmanaged in the inventory while `overlayd` forwards, and a repeated command skips them. Evicting the dead host beforehand, which deletes its VMs, avoids it. `docs/adoption.md` states the failure for one host and names `--force`, which the fleet's command does not pass on.

**Cause:** The flush before the owner change waited for every peer, and new broadcasts kept frames held for the dead one.

**Fix:** In the fleet's hand-back, and with `hand-back --skip-absent`, that flush leaves out the managed peers that no controller hears. The owner change itself has a gate for each peer, so only the dead peer's frames wait.

**Test:** `tests/regression/limits/dead-host-blocks-fleet-hand-back.py`.
