# The bypass skipped a BPF program on a netfilter hook

Found at fb0903a8 by an independent model tester of failures that other projects have reported. 100 of 100 datagrams passed a program that dropped them on the forward hook.

**Cause:** Only nftables and the legacy tables were read.

**Fix:** `OtherHookReader` asks the kernel for its hooks, or else lists the BPF links. Each hook that is not known counts as a rule with an effect. See [the design](../positive-knowledge.md).

**Test:** `tests/regression/public_reports/netfilter-bpf-program-bypassed.py`, and `drop-at-every-hook.py` beside it.
