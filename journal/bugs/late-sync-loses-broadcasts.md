# An unmanaged host that runs no `sync` for 6 s loses its broadcasts for a moved VM

Status: fixed. Severity 2. The rest of [late-sync-loses-frames](late-sync-loses-frames.md). The script loses 20 of 20.

**Cause.** The host's flood list lacks the new host, and the old host relays only unicast. It cannot know whether the sender floods to the new host too.

**Failed attempt.** The old host relayed each frame for ff:ff:ff:ff:ff:ff, marked by a second mask on the source. The script then lost 0 of 20. With another VM on each of the two hosts,
the flood list has both, and the moved VM got 40 copies of 20 broadcasts, against 20 without the change. That is the more common case. The masks also have no room for a multicast group.

**Fix:** The first relay host in the VM's entry relays broadcasts too. The new host discards them from the sender's first direct one on, as it does with pulled ones, which is what the failed attempt lacked. See [the agent](../agent.md).

**Relayed frames are still lost** from or to a further address, and when they do not fit the path between the two hosts. That needs a host whose agent has not acknowledged within 6 s. These cases are from the code, and were not run.

**Test.** `tests/regression/adoption/late-sync-loses-broadcasts.py`.
