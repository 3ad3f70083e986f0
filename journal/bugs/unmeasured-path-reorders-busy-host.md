# A busy host's owner change reorders frames on a much slower path that drops TCP

Status: fixed. Severity 2. Found by a developer, as the limit of [unmeasured-path-reorders-frames](unmeasured-path-reorders-frames.md).

**How it shows:** at about 2,100 frames/s and a path of 900 ms, 77 of 6,969 frames were reordered.

**Cause:** the hold ends at 900 packets, just below the default queue of a guest on an unmanaged peer. A larger burst could lose frames on every host behind a firewall, whether or not a path is slow.

**Failed attempt (d60e3a1, undone):** The hold lasted up to 16,383 packets, which left at four times their arrival rate. That kept the order in this test, but not at 40,000 frames/s (152 of 12,403 reordered).
It also [lost over 5,000 frames](paced-release-overflows-receiver.md) behind an ordinary firewall. A lower rate only moves that threshold, because the command does not know what a receiver can take.

**Fix:** only that peer's frames wait, for a packet's lifetime, and then leave at 1.5 times their arrival rate. A change that would fill the hold is refused. See [the owner change](../owner-change.md).

**Test:** `tests/regression/adoption/unmeasured-path-reorders-busy-host.py`.

**Its setup failed** when the kernel hashed the first test frame to the path of 900 ms, because that frame gets 250 ms. The script now checks the delivery before it adds the delay.
