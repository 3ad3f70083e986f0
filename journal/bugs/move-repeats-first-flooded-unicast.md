# Unicast that an unmanaged host floods only after a move's arrival can arrive twice

Status: open. Severity 3. Found by a developer. The rest of [move-repeats-flooded-unicast](move-repeats-flooded-unicast.md).

**Trigger:** The source has flooded nothing to the VM in the last 4.5 s, and floods between the arrival and the old host's retirement. Its first frame arrives twice.

**Cause:** One copy through the old host and then an equal direct one are also what two identical frames look like when the sender changes its entry.

**Tried:** Pairing them in every case (6b1f8a6) [lost 3 of 600 identical frames](identical-unicast-lost-in-move.md) of a sender that did not flood. A repeat is the smaller harm.

**Why the managed hosts alone cannot fix it:** In one run, the kernel floods one frame. In another, its guest sends the frame twice, and the host's entry changes
between the two. Both hosts get the same bytes in both runs: VXLAN has no flag for a flood, and the outer source port is a hash of the frame. The times can be equal too,
because a replacement takes no pause and the two paths' delays are unknown. The first run needs one delivery and the second two, so the hosts can only choose between a loss
and a repeat. An entry for the VM on the unmanaged host, which `sync` writes, prevents the flood.

**With [the agent](../agent.md):** A host whose agent runs does not flood, because the agent restores a moving VM's entry as soon as it is deleted
(`agent-restores-moving-entry.py`). Two different frames that both come both ways now count as evidence of a flood, so a burst is no longer repeated. The script still fails:
it deletes the entry after a single `sync`, and sends one frame. The same holds now while an old host relays, where [the pairing that lost an identical frame](relay-drops-one-of-two-identical.md) is gone.

**Considered, and not built:**

- A further flood destination with its own port or VNI, as a marker for the new host. It would double the host's broadcasts to that host, for good after a single `sync`. Release 0.4.0
  counts the markers as malformed, and `take-over` refuses such an entry.
- An announcement before the entry changes. It needs each unmanaged host's state in the tables, and a round trip through the controller before every change.

**Test:** `tests/regression/adoption/move-repeats-first-flooded-unicast.py`, an expected failure.

**The twin test.** `relay-drops-one-of-two-identical.py` gives the new host the same two packets and requires two deliveries. Pairing only before the old host's retirement would pass both scripts,
but would lose the twin's frame in that interval. It was not built.

**That pairing was then tried.** With one frame that came both ways as evidence of a flood, `UnmanagedPeer.TwoIdenticalFramesBothArriveIfTheEntryChangesBetweenThem` loses one of its two frames, and so does its counterpart for a relay.
The script then passes, and so does `identical-unicast-lost-in-move.py`. The change only turns the repeat into a loss, and was reverted.
That unit test is the twin before the retirement, and gives both hosts the same packets as a flood does. The outer IP ID does not tell the two apart either, because Linux counts it for each destination.
What would: `sync` could give a moving VM's entry a port or VNI of its own, so that an unmarked frame at the old host shows a flood. Such an entry outlives a single `sync`, and would
cut the VM off once that host is handed back. It was not built.
