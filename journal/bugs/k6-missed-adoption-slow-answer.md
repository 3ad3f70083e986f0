# K6: a sender that missed an adoption and a move loses its frames until the old host's answer arrives

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** h3 is partitioned while h1 is adopted and its VM moves to h2. h3 then reaches h1 again, over a 50 ms path from h1, but no controller, and its guest sends. No firewall is needed: the delay suffices.

**Observed:** The first 18 to 23 are lost, in 3 of 3 runs. With 2 s between the partition's end and the first frame, none was lost (1 run of an earlier version).

**Cause.** The unleased gate opened 5 ms after its probe, whatever the round trip.

**Fix.** It waits 5 ms and twice the round trip of the last answered probe, which counts for at most 400 ms.

Rejected: repeating the probe until it is answered. Linux sends one ICMP error a second to an address, and each worker probes by itself, so
a plain kernel host would stall its senders.

**Cost.** After 3 s without traffic, frames for an unmanaged host that has stopped answering wait that much longer.

**A slower answer.** No wait can cover it: a silent host looks like one behind a firewall, for which P7 allows 10 ms. The old host therefore
keeps the frames [as after a missed forced move](k1-forced-move-missed.md). A sender that lists it as unmanaged names it in its request, and the new host pulls them.

**What remains.** The old host does not keep shared broadcasts, or frames from or to a further address.

**Tests.** `tests/regression/adoption/k6-missed-adoption-slow-answer.py` and `k6-missed-adoption-new-delay.py`, and `ArmedMove` in `tests/datapath/unmanaged_peer_test.cc`.
