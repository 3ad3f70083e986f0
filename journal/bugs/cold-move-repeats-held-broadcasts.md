# A cold move off a cut-off host repeats broadcasts if the new host's other VM leaves too

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load. A gap in
the fix of [cold-move-repeats-broadcasts](cold-move-repeats-broadcasts.md), and a regression from release 0.3.0 for this trigger.

**Observed.** Of about 2,250 broadcasts, the restarted guest got 143 to 182 twice, and about as many out of order.

**Cause.** A sender dropped the broadcasts that it held for the old host only if the new host had another VM of the network at that
moment. It learned first that this VM had left, and so forwarded what the guest had already got as that VM's shared copies.

**Fix.** Each network records when a VM last left each host, by a move or a removal. A host that had one within the hold time of
6 s counts as having one. Dropping the broadcasts after every cold move was rejected, because it loses some that can be delivered.

At first a handover did not pass these times on, and the repetition remained if it fell between the two table changes. Its state now has them.

**Cost.** One timestamp for each host that a network has used. A cold move to a host that a VM of the network has left in the last
6 s drops the broadcasts that waited for the old host.

**Tests.** `tests/regression/record/cold-move-repeats-held-broadcasts.py`, and `tests/datapath/cold_move_test.cc`.
