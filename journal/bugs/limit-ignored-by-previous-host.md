# A limit for a VM on a 0.2.0 host is acknowledged as applied, and not enforced

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** with upgraded controllers and a host still on 0.2.0, run `overlayctl vm set vm1 --rate-limit-mbit 1 --wait`.

**Observed:** "changed 1 VM", exit 0, and 10.9 Mbit/s pass (0 of 6,797 frames dropped). 4 of 4 runs. **Control** (a 0.3.0 host): 1.2 Mbit/s.

**Cause:** `edit_inventory` (src/controller/operator_commands.cc) checks hosts' capabilities only in `check_exempt_peers` and `check_new_moves`.

**Fix:** An edit is refused if it gives a limit to a VM on a 0.2.0 host, moves a limited VM there, or adds `extra_macs` or `is_gateway` in a network that has such a host.

**Cost:** A host that returns to 0.2.0 still stops enforcing the limits that its VMs have.

**Tests:** `tests/regression/operator/limit-ignored-by-previous-host.py`.
