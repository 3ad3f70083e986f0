# `overlayctl` reads a number with a leading zero as octal

Status: open. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `overlayctl network add shop --vni 010042`, as from a zero-padded list.

**Observed:** "added 1 network (shop)", with VNI 4130. `--rate-limit-mbit 010` gives 8. 3 of 3 runs. **Control** (`10042`): correct.
On adopted hosts the VNI selects the bridge, so it can be another tenant's.

**Cause:** options such as src/ctl/inventory_commands.cc:269 use CLI11's integer conversion, whose base is 0.

**Test:** `tests/regression/operator/leading-zero-is-octal.py`, an expected failure.
