# After a move, `sync` does not correct an unmanaged host's entry for the VM's further address

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** after a move and two runs of `sync`, 0 of 20 frames reached the VM's further address.

**Cause:** `sync` kept every learned entry, also one that led to the old host.

**Fix:** it removes a learned entry that leads to no host whose VM lists the address, or for an unlisted address, to no gateway.
The frames are flooded until it is learned again. `hand-back` removes all of the VXLAN devices' learned destinations.

**Rejected:** a static entry for an address that one VM lists. `import` lists a VRRP address for the master only, so that entry
would break the failover on an unmanaged fleet.

**Tests:** `tests/regression/adoption/sync-ignores-further-address.py`, `SyncRemovesLearnedEntriesThatLeadToNoUserOfTheirAddress`.
