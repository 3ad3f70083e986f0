# After a restart as 0.3.0 and one back, a host drops frames from further addresses

Status: fixed. Severity 2. Found by an independent model tester of tenants' features.

**Observed.** All 95 to 100 frames of a burst were lost as `drop_unknown_source`.

**Cause.** Release 0.3.0 keeps the `kInboundAliases` entries without maintaining them, so the next process required aliases that the peer had stopped sending.

**Fix.** Only 0.3.0 writes changes without a checksum, and it writes one before its first grant. Such a change now discards the earlier entries of that kind.

The other new kinds are kept: `kSocketGuest` describes a process that still runs, and `kDeviceNamespace` is a hint that the device's marks confirm.

**Cost.** None.

**Tests.** `tests/regression/tenants/stale-alias-record-drops-frames.py` and `RecordFileTest.ChangeByRelease030DiscardsEarlierAliasEntries`.
