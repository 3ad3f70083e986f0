# A sender without its controllers kept a revoked tag

Status: fixed. Severity 1. Found in the lab's run of 1,000 hosts with seed 431, where 1,741 frames had old tags while a stalled link kept their hosts from their tables.

**Cause:** A receiver judged a Geneve packet by its tag option alone. In VXLAN it used its own tables, so the same frame was denied there.

**Fix:** If the option differs from the tags that the receiver lists, the rules must allow the frame with both. The classifier already punted such packets.

**Cost:** A newly granted tag works only once both hosts have it, which `--wait` covers. A cut-off sender still writes the old tag into its packets, since nothing can tell it otherwise. The run was not repeated.

**Test:** `PolicyChange.ATagGrantsNothingOnceEitherHostHasRevokedIt` in `tests/datapath`.
