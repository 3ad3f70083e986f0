# Repeated vm add refused after report

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** An identical `vm add --port adopted` exits 3 when repeated, if the first one replaced the reported VM of a libvirt domain.

**Likely cause:** The first copies `guest_id`, and the comparison includes it: src/inventory/edit.cc:529 and 55. Read.

**Test:** `tests/regression/operator/repeated-vm-add-refused-after-report.py`.
