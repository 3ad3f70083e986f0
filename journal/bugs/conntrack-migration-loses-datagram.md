# A migration with connection tracking now and then loses one fragmented datagram

Status: open, not traced, and with no test that shows it reliably. Severity 2. Seen by the model that fixed 81ea875.

**How it showed:** `tests/regression/adoption/conntrack-migration-repeats-fragments.py` lost all three fragments of one datagram in 4 of 17 runs at a load average of 60 to 125.
One was sent about 0.2 s after the arrival. That script is therefore an extended test.

**What did not reproduce it:** 94 runs with diagnostics, 24 with eight at once on two CPUs, and 6 with 1 ms between a datagram's fragments.
The last tested the guess that a datagram straddles the end of the diversion.

With the [fragment masks](../bridge-isolation.md), 24 of 24 runs passed at a load average of 70 to 85, with the hosts' drop and reassembly counters ready to print. The masks are not
known to be the reason: that test has one network. An untested guess is `ipfrag_max_dist`, by which Linux discards a queue once 64 other fragments from its source have come in between.
