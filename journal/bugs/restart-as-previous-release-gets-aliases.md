# A host that restarts as 0.3.0 is sent aliases under its earlier lease

Status: fixed. Severity 2. Found by an independent model tester of tenants' features.

**Observed.** For up to 50 ms after the restart, frames from further addresses were dropped, or delivered with an altered source address.

**Cause.** A lease outlives its process, and the holder learns only from the next reply that the host no longer decodes aliases.

**Fix.** While its tables have a further address or a gateway, a host stores the end of its leases in `kFencedUntil`, for which 0.3.0 waits
at its start. A suffix exempts this release. Withdrawing the aliases at a stop was rejected, because it misses a crash.

**Cost.** Such a host that restarts as 0.3.0 becomes live up to 5.4 s after its last grant. A handover has no outage. The record gets up to four writes a second.

**Not covered.** A first further address that is added while the host is down, a move's copies of non-IP multicast for a host without further addresses,
and a restart straight to 0.2.0 ([restart-as-0-2-0-gets-aliases](restart-as-0-2-0-gets-aliases.md)).

**Tests.** `tests/regression/tenants/restart-as-previous-release-gets-aliases.py`, `RecordFileTest.AliasLeaseDelaysOnlyTheStartOfRelease030`
and `AliasLeases.AreRecordedOnlyWithFurtherAddresses`.
