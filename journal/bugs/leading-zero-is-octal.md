# `overlayctl` reads a number with a leading zero as octal

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `overlayctl network add shop --vni 010042`, as from a zero-padded list.

**Observed:** "added 1 network (shop)", with VNI 4130. `--rate-limit-mbit 010` gives 8. 3 of 3 runs. **Control** (`10042`): correct.
On adopted hosts the VNI selects the bridge, so it can be another tenant's.

**Cause:** options such as src/ctl/inventory_commands.cc:269 use CLI11's integer conversion, whose base is 0.

**Fix:** `run_program` removes the leading zeros of every integer option of every program before CLI11 converts it. `0x` still means hexadecimal.

**Cost:** A script that relied on octal gets another number.

**Tests:** `tests/regression/operator/leading-zero-is-octal.py`.
