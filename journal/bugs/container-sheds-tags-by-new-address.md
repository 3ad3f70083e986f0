# A container loses its tags by changing its address

Status: fixed. Severity 1. Found by a review of the [mark of a chosen address](reused-tap-keeps-former-address.md).

**How it showed:** A container with a denied tag took its link down, changed its MAC address, and passed the rules as a new VM with the default tags.

**Cause:** A change of carrier counted as a new guest on a veth pair too, where the guest controls it.

**Fix:** Only a TAP device gets a new guest. A container's new address replaces the old one only if its VM is a reported one.

**Test:** `test_container_that_changes_its_address_keeps_an_operators_tags` in `tests/discovery/test_present_reports.py`.
