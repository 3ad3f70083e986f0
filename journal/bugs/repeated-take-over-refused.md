# Upgrade step 6 is refused if a remote VM was removed since the adoption

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**How it showed:** the repeated `take-over` exited 3, naming the address of a VM that had been removed.

**Cause:** it checked the entries of VXLAN devices that release 0.2.0 had set down, and that nothing had updated since.

**Fix:** under that release's classifier it brings those entries up to date instead, before it sets the devices up.

**Tests:** `tests/regression/operator/repeated-take-over-refused.py`,
`TakeOverNamesThePortsThatOnlyThePreviousClassifierConnects`.
