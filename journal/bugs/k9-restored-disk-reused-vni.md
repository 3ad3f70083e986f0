# A host on a restored disk that outdated witnesses confirm leaks frames across tenants, and goes on after a current witness is back

Status: fixed. Severity 1. Found by an independent model tester of a whole cluster under load.

**Observed:** about 1,150 frames crossed tenants in each direction, in the 10 s for which a current witness was
in reach.

**Cause:** the witnesses were asked only until the host was live.

**Fix:** until a controller sends tables, every worker goes on asking the witnesses that were silent or marked
their answer as provisional. It ignores all other messages from one that has not confirmed, so the two get no
lease. After an objection the controllers get 500 ms, and then the host stops forwarding and waits. The
runtime record carries both states across crashes and handovers.

**Wrong guesses and remaining gaps:** a peer that is no witness cannot judge the host's tables. Frames can
reach it until 600 ms after a current witness is in reach.

**Cost:** a rebooted host that reaches no controller also stops if a returning witness knows of a harmless
later change. Its first exchange with a witness that was silent takes one more round trip.

**Test:** `tests/regression/record/k9-restored-disk-reused-vni.py`, and `tests/daemon/test_reboot.py`.
