# The bypass skipped a chain for a prefix of device names

Found at fb0903a8 by an independent model tester of failures that other projects have reported. 100 of 100 datagrams passed an ingress chain with `devices = { vnet* }`.

**Cause:** The reader took every attribute of the device list for a whole name.

**Fix:** It matches prefixes and alternative names. An attribute that it does not know makes the chain apply to all devices, and one of an expression gives the rule an effect. A renamed device causes a new read.

**Test:** `tests/regression/public_reports/wildcard-ingress-chain-bypassed.py`.
