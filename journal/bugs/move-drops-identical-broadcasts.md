# A move discards 500 ms of an unmanaged host's identical broadcasts

Status: fixed. Severity 3. Found by an independent model tester of adoption. A gap in 06e6edc.

**Observed.** 9 of 60 identical broadcasts, 50 ms apart, were lost when `sync` changed the flood list from the old host to the new one.

**Cause.** Each pulled copy of the last 500 ms cancelled a later direct frame with the same contents.

**Fix.** Contents that were pulled more than once pair only within 5 ms.

**What remains.** VXLAN has no sequence number, so two copies of one frame look like two identical frames. At that change, a frame is still lost if its only
twin came within 500 ms before it, or if identical frames follow each other faster than a pull.

**Tests.** `tests/regression/adoption/move-drops-identical-broadcasts.py`, and `UnmanagedPeer` in `tests/datapath/unmanaged_peer_test.cc`.
