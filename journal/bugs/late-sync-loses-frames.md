# A `nolearning` host that runs no `sync` for 6 s loses its frames for a moved VM

Status: open. Severity 2. Found by a developer, as the limit of [K8's fix](k8-unmanaged-sender-move-loss.md).

**Cause.** The old host passes on an unmanaged host's frames for one interval of `sync`, and is then retired. A host that has not run `sync` still sends to it.

**Not attempted in code.** Only that host can change its entry, and it reports to nobody, so no host can know when the old one is no longer needed.
Postponing the retirement while such frames arrive would help only a sender that is never idle for 6 s, and would let it block the VM's next move and the old host's
hand-back without a bound. A complete fix needs `sync` to report its revision to the controller, and the move to wait for it.

**Test.** `tests/regression/adoption/late-sync-loses-frames.py` is an expected failure.
