# With omit_tags_to_fit, a falling MTU refuses packets that fit, with a signal that contradicts itself

Status: fixed. Severity 2. Found by an independent model tester of the core.

**How it showed:** with `omit_tags_to_fit`, packets of 1,480 bytes that a falling MTU had dropped were told an MTU of 1,510.

**Cause:** the loss was judged by the size with tags, and the signalled MTU computed without them.

**Fix:** if no later frame of the path has arrived, the lost ones are [sent again](k27-short-partition-loss.md) after a measurement. They then lose their tags,
are fragmented or take a wider path like any other. Otherwise order forbids that, and one that fits without its tags gets a suspected event.

**Not changed:** such an overtaken frame is told the MTU of its own path, and is not fragmented.

**Tests:** two cases of `MtuFallTest`, `tests/regression/core/late-signal-for-fitting-frame.py`.
