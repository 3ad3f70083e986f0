# An idle sender that missed a forced move loses frames if a host runs 0.3.0

Status: open. Severity 2. Found by a developer who read the code. The rest of [k1-forced-move-missed](k1-forced-move-missed.md).

**How it shows:** With 0.3.0 on the old host, all of about 150 frames were lost, in 4 of 4 runs. So they were in one run each with 0.3.0 on the new host and on the sender's (`--program` of `k1-forced-move-missed.py`). Without 0.3.0, none was.

**Cause:** The fix needs all three hosts: the old one keeps its queue, the sender names it in its request, and the new one pulls again.

**Attempt:** `MovingPort::on_request` pulled again from the VM's former host even if the request named none. In one run each, that saved all 150 frames of a
sender on 0.3.0, and none with 0.3.0 on the old or the new host. It was not kept. By the code, a route would wait 1 s more for a dead old host, and neither the
model nor the simulation has checked a second pull for a sender that has not drained that host.

**Not tried:** A sender that keeps the frames which it gave the old host, and sends them to the new one if no second pull is confirmed. That cannot help a sender that runs 0.3.0.

It would also need a copy of every frame of the last 6 s for such a host, because the sender knows of no move when it sends them. And it could not tell which of them
the guest read before it left: an old host of 0.3.0 reports no position, so the sender would repeat frames or still lose some.

**Test:** `tests/regression/record/forced-move-with-0-3-0-loses-frames.py`, an expected failure.
