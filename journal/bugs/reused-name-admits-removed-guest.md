# A removed VM's guest gets the port of the next VM with that name in its network

Status: fixed if the host has seen the removal. Severity 1. Found by an independent model tester of clients and connectors, who read the code.

**How it showed:** after `vm remove vm1` and `vm add vm1` with another `mac`, the removed VM's guest reconnected and was admitted, also after a crash.
The port gives it the new VM's frames and tags.

**Cause:** `PortSockets::admit_connection` took another address under the same name and network for an edit of `mac`, whose guest must stay.

**Fix:** the guest's record entry notes that its name had no socket, or that its VM had another name. The name then leads it to no other address.

**Not chosen:** refusing every guest whose VM's address has changed. Correcting a wrong `mac` in the inventory would then cut off a running guest.

**Cost:** a guest whose `mac` is corrected by `vm remove` and `vm add`, and not by `apply`, must be restarted. `status` says so.

**Still open:** [missed-removal-admits-removed-guest](missed-removal-admits-removed-guest.md).

**Test:** `tests/regression/devices/reused-name-admits-removed-guest.py`.
