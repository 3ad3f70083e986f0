# Who has a host's traffic

A host's owner is in its classifier. The inventory's `managed` must be set after a take-over and cleared before a hand-back, so the two differ during every change, and after every failed one.
Commands selected hosts by the inventory, and 14 bugs of the commands and 10 of the restore came from trusting a copy.

## Options

| Option | Result |
|---|---|
| Send `hand-back` to every agent | No state, but the first waves may then test hosts that are not adopted, and a host whose agent is away after a failed hand-back is still skipped |
| Write the adoption record before the owner changes, and clear it after | Right, but each write of a host's entry goes to every host, so it doubles the quadratic part of a wave |
| Keep the agent's report only while it is connected | Skips a host whose hand-back has failed because it lost the controllers |
| **Keep the agent's last report in etcd** | Chosen. The reports of one tick share a commit, and change no tables |

The report is true from the start of a take-over until the classifier is gone. A recovery discards the backup's reports, and a managed host without one counts as adopted.
It costs the agent one more search for the classifier in each pass over its entries.

A take-over whose permission ends while it runs returns its host to the kernel. Keeping the permission after an abort was the earlier behavior, but no controller can tell such a take-over from a new one.

## Files and flags

A managed host with an adopted VM adopts itself, which it needs after losing its disk. The host cannot refuse that, because its peers would then wait for its leases while its kernel has the traffic.
So the controller keeps every edit but a take-over from making such a host managed. A host that is added as managed still adopts itself, which is the only way to add one above `switched`.

## A recovery

Each Hello has the host's own entry and ports. They correct the file only where they are newer than the file's revision, which is 0 for a file that is no export, and no older than the backup's tables for that host.
`overlayd` omits the adoption from its entry if its state directory lacks the record, because its saved tables can predate a hand-back during which it was stopped.

A host that is absent during the recovery gets the file's owner. If its first Hello afterwards shows a hand-back since the backup, the commit that admits it makes it unmanaged.
The file's revision is no longer known then, so a host that also returns with an outdated disk of the lost history can stay with its kernel until the next rollout.
