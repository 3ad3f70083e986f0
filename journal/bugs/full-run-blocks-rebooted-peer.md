# A host that has rebooted cannot send to a peer whose `/run` is full, and no status shows it

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** another program fills the tmpfs that holds h1's runtime directory, as a volatile journal can. Traffic goes on without loss. Then h2 reboots normally.

**Observed:** in 3 of 3 runs every frame from h2 to h1 was lost (1,011, 1,008 and 1,006, sent 6 to 16 s after h2 was live), as `drop_hold_timeout`.
`overlayctl status` lists no problem or failing pair, and h1's `error` is empty.

**Cause:** a rebooted sender holds its frames until the receiver has fenced its earlier epoch. `InboundPaths::fence_earlier_epochs`
(`src/protocol/transport/inbound_paths.cc:214`) refuses when `write_entry` cannot write (line 287), even long after any earlier frame has expired. Leases are still
granted, so the pair counts as reachable.

**Fix:** The same as for [full-run-blocks-fallback](full-run-blocks-fallback.md): no change of the record fails, and no process trusts a file that lacks one.

**Cost:** See there.

**Tests:** `tests/regression/stress/full-run-blocks-rebooted-peer.py`, and `RecordFileTest`.
