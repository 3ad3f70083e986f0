# An unmanaged host that runs no `sync` for 6 s loses its broadcasts for a moved VM

Status: open. Severity 2. The rest of [late-sync-loses-frames](late-sync-loses-frames.md). The script loses 20 of 20.

**Cause.** The host's flood list lacks the new host, and the old host relays only unicast. It cannot know whether the sender floods to the new host too.

**Failed attempt.** The old host relayed each frame for ff:ff:ff:ff:ff:ff, marked by a second mask on the source. The script then lost 0 of 20. With another VM on each of the two hosts,
the flood list has both, and the moved VM got 40 copies of 20 broadcasts, against 20 without the change. That is the more common case. The masks also have no room for a multicast group.

**Not tried.** Pairing relayed and direct broadcasts on the new host, as `RelayFilter` does for unicast. Where the copies cannot be told apart, that forces [a loss or a repeat](relay-drops-one-of-two-identical.md).

**Unicast is still lost** from or to a further address, toward release 0.3.0, and when it does not fit the path between the two hosts. The relay also ends when either host restarts,
and when the VM moves again. These cases are from the code, and were not run. [A handover or a new snapshot](relay-ends-at-handover.md) no longer ends it.

**Test.** `tests/regression/adoption/late-sync-loses-broadcasts.py`, an expected failure.
