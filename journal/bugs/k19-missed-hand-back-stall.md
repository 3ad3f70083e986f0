# K19: a sender that missed a hand-back holds its frames until it reaches a controller, if the peer's overlayd has stopped

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** h2 reaches no controller from before h1's hand-back until 7 s after it. h1's overlayd stops after `hand-back`. **docs/adoption.md advises leaving it running**, so this takes a crash or an operator's haste. It has K19's symptom, but may not have the cause of the untraced run.

**Observed:** The longest delay is 5.0 to 5.8 s in 3 of 3 runs, without loss. It follows the controller outage (1.9 s with 4 s), so a longer one should lose frames.

**Cause.** A sender whose tables called the peer managed took each reply of the peer's overlayd as permission for 3 s only.

**Fix.** A lease reply has the revision at which its host is unmanaged. If the sender's tables are older, that overrides them, as for an
adoption, and goes into the runtime record. At a hand-back, a notice makes every worker of every peer ask, also an idle one.

Rejected: taking a closed Geneve port beside a silent VXLAN port as evidence. A crashed overlayd, or `overlayd-vxlan` behind a filter, can look the same, and its
frames would be lost instead of held.

**Cost.** Eight notices for each peer at a hand-back, and one field.

**What remains.** A sender that reaches neither a controller nor the peer's overlayd, from the hand-back until that process stops, has no source for the fact.

**Tests.** `tests/regression/adoption/k19-missed-hand-back-stall.py`, and `UnknownHandBack` in `tests/datapath/unmanaged_peer_test.cc`.
