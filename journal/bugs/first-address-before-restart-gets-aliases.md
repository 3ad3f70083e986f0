# A host that restarts as 0.3.0 just after its first further address is sent aliases

Status: fixed. Severity 2. The rest of [restart-as-previous-release-gets-aliases](restart-as-previous-release-gets-aliases.md). The script lost 101 of 101 frames.

**Cause:** only a grant stored the end of the leases, and only if the tables had a further address by then.

**Fix:** a table update with a further address or a gateway stores it too.

**Cost:** a restart as 0.3.0 within 5.4 s of such an update waits for the rest of that time.

**Tests:** `tests/regression/tenants/first-address-before-restart-gets-aliases.py`, `AliasLeases.AreRecordedOnlyWithFurtherAddresses`.
