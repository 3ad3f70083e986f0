# A sender cannot leave a dead path toward a host whose `/run` is full, while `status` says that it fell back

Status: open. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** at `switched`, another program fills the tmpfs that holds h1's runtime directory. Then UDP 6081 is filtered for 12 s. VXLAN still works.

**Observed:** in 3 of 3 runs every frame from h2 to h1 was lost for as long as the filter lasted (3,616 to 3,622). `overlayctl status` reports "1 pair that fell
back to VXLAN", and no error of h1.

**Cause:** a lane leaves a dead path only after the receiver has fenced it. `InboundPaths::fence_paths` (`src/protocol/inbound_paths.cc:218`) sets no fence when
`write_entry` cannot write (line 287). By the code, a single dead source port has the same result.

**Test:** `tests/regression/stress/full-run-blocks-fallback.py`, an expected failure.
