# An unmanaged host that runs no `sync` for 6 s loses its broadcasts for a moved VM

Status: open. Severity 2. The rest of [late-sync-loses-frames](late-sync-loses-frames.md). The script loses 20 of 20.

**Cause.** The host's flood list lacks the new host, and the old host relays only unicast. It cannot know whether the sender floods to the new host too, so it would have to relay
every broadcast without end. The masks also have no room for both the group and the VM. That was not built.

**Unicast is still lost** from or to a further address, toward release 0.3.0, and when it does not fit the path between the two hosts. The relay also ends when either host restarts,
and when the VM moves again. These cases are from the code, and were not run. [A handover or a new snapshot](relay-ends-at-handover.md) no longer ends it.

**Test.** `tests/regression/adoption/late-sync-loses-broadcasts.py`, an expected failure.
