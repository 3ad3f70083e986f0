# A migration loses the backlog of a shaper other than tbf and htb

Status: open. Severity 2. The rest of [known-k2-migration-shaper](known-k2-migration-shaper.md), known to the developer of that fix.

**How it shows:** the old port has an `hfsc` class of 80 kbit/s with 300 frames of 1,000 bytes. 14 followed the guest, and all 300 with `tbf`.

**Cause:** `ShaperOverride` lifts the rates of `tbf` and `htb` only. Any other shaper gets 1 s to drain, because the new host waits for 4 s in all.

**Not tried:** lifting `hfsc`, `cake`, `fq` and `netem`. Each has its own parameters, which must also be restored after a crash.

**Test:** `tests/regression/adoption/migration-loses-hfsc-backlog.py`, an expected failure. It boots Debian's kernel in QEMU, which has `hfsc`.
