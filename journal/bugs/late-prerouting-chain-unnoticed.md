# A prerouting chain that is added after the take-over goes unnoticed

**Test:** `fast_path_limits_late_prerouting_chain_is_named_in_the_hosts_error`, an expected failure.

A chain of priority -402 to -398 sees the masked addresses of the tenants' fragments, so `take-over` refuses it. `overlayd` does not repeat that check when the ruleset changes,
and the host's error stays empty. No fix was attempted.
