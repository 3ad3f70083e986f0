# When a move may withdraw the old host

## Problem

The old host relays frames until every sender has drained its lanes through it. Withdrawing it early
loses what it would have relayed. Withdrawing it late loses more: senders hold frames while they drain,
for at most 5 s.

## Rules tried

| Rule | Result |
|---|---|
| Skip any host that has been absent for 5 s | A sender cut off only from the controllers kept sending to the withdrawn host: 2,947 frames lost. A host is also absent for about 40 ms during a handover, and a move started then lost up to 5,800 |
| Wait for absent senders; withdraw an old host that has been absent for 5 s | A hung host stays connected for 7 s, so the VM was cut off for 11.7 s |
| Ping the old host; withdraw it if it is silent and a drain has stalled for 3.5 s | The VM is reachable after 3.7 s. But a partition between the old host and a sender, with both answering the controllers, stalled the drain for its whole length: 2,007 frames lost in 14 s |
| Also withdraw a running old host after 3.5 s, once all senders have saved the move | Fixed the partition, and broke `move-faults.toml` in one of two runs: 11 frames lost. Under 30% control loss a healthy drain took about 4 s, and the old host of a second move still held frames for the first |
| **A running old host gets 4.2 s, and 300 ms more after an earlier move in its network** | The partition ends after 4.4 s with no unexplained loss; `move-faults.toml` passed six of six runs |

The hold ends at 5 s, and those healthy drains took up to 4.1 s before the engine repeated its markers
faster (2.3 and 2.8 s since). A
sender that could fence the old host through the new one would need no controller and no timeout.

Ticks without an answer are counted instead of timed, so a paused controller does not blame the host.
