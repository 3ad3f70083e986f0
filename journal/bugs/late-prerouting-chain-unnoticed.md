# Rules that endanger fragments went unnoticed after the take-over

A documented limit of release 0.5.0. A prerouting chain of priority -402 to -398 sees the masked addresses of the tenants' fragments, so its address filters misjudge them.
A `ct` rule of the bridge family lets networks with one zone share reassembly queues. Only `take-over` looked for either, and it accepted any rule that set a zone.

**Fix:** `find_fragment_risks()` works on the ruleset that path selection reads anyway, so `overlayd` repeats it after every change. It evaluates the zone of each port. The classifier drops the fragments
of the endangered networks, and the host's error names the chain. `take-over` uses the same function.

**Cost:** those networks lose their fragmented datagrams until the rule is corrected. No priority keeps the masks directly beside the reassembly, because Linux orders equal priorities by age.
Fragments still pass for the few milliseconds until `overlayd` has read the rule, and while it is down.

**Tests:** `tests/regression/adoption/late-rule-endangers-fragments.py`, also with `--zones`, `FragmentRisksTest`, and `fast_path_limits_late_prerouting_chain_is_named_in_the_hosts_error`.
