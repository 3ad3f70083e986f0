# A sender cannot leave a dead path toward a host whose `/run` is full, while `status` says that it fell back

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** at `switched`, another program fills the tmpfs that holds h1's runtime directory. Then UDP 6081 is filtered for 12 s. VXLAN still works.

**Observed:** in 3 of 3 runs every frame from h2 to h1 was lost for as long as the filter lasted (3,616 to 3,622). `overlayctl status` reports "1 pair that fell
back to VXLAN", and no error of h1.

**Cause:** a lane leaves a dead path only after the receiver has fenced it. `InboundPaths::fence_paths` (`src/protocol/transport/inbound_paths.cc:218`) sets no fence when
`write_entry` cannot write (line 287). By the code, a single dead source port has the same result.

**Fix:** A change of the record always takes effect in memory. If it cannot be written, `RecordFile` empties the file, which needs no space,
reports the error in the host's status, and writes the whole record again once it can. A handover passes the entries in its messages. A
process that finds an empty file waits 2 s, until the lost fences have expired, and then knows as much as after a reboot. `state-copy` is
written again too.

**Not chosen, or wrong at first:** Reserving space with `fallocate`. It fails if `/run` is full at the start, and compaction needs a second
file, so the fallback would be needed anyway. The first system test of a rebooted peer passed on the old code: a host that starts on a full
directory has recorded no epoch, and so fences none.

**Cost:** A crash or restart while `/run` is full takes 2 s longer. The handover's messages have a new optional field, `unsaved_record`.

**Tests:** `tests/regression/stress/full-run-blocks-fallback.py`, and `RecordFileTest` and `tests/daemon/test_full_runtime_directory.py`.
