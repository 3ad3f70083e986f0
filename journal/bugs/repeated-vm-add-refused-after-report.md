# Repeated vm add refused after report

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** An identical `vm add --port adopted` exits 3 when repeated, if the first one replaced the reported VM of a libvirt domain.

**Cause:** The first call kept the report's `guest_id`, and the second one compared that as a setting.

**Fix:** The comparison ignores it.

**Test:** `tests/regression/operator/repeated-vm-add-refused-after-report.py`.
