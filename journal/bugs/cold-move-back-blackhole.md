# A VM that is cold-moved back to its old host receives nothing, for good

Status: fixed. Severity 1. Found by an independent model tester of a whole cluster under load.

**Observed.** After a live move and a cold move back, the old host dropped every frame as `drop_late_after_move` if it had applied
its tables late.

**Cause.** It learned the return from the senders and granted their routes. The older update "finished the move" then removed the
port and its grants. The senders kept theirs, and a refusal told nobody.

**Fix.** A host keeps the grants of the stay that it knows to be current, even while its tables have no port for it. Every refused
frame now causes a rate-limited notice that names the route, and the sender asks again. The new host of an unsettled VM repeats
that notice every second for each route without a grant, so that idle senders do too.

The same mistake made a receiver with lagging tables refuse a cold-moved source whose lanes an earlier live move had granted to
its old host. Such a sender has no route to reopen, and now answers the notice with a request.

`MoveConvergenceTest` runs random moves, removals and additions with lagging hosts. 6 of its first 18,000 sequences showed two more
gaps. An old host that did not list a sender's VM told it nothing about the destination. And a receiver took frames from an armed
VM's next host after a cold move there, but went on sending to the old one. Both now send a notice.

**Cost.** At most one notice per route and 10 ms while frames are refused. Release 0.3.0 reads it as an ordinary notice.

**Tests.** `tests/regression/record/cold-move-back-blackhole.py`, and `FinishedMoveTest.*`.
