# A damaged size in the runtime record drops all later entries without a warning

Status: fixed. Severity 3. Found by an independent model tester who read the code.

**Cause:** a size that points beyond the file's end looked like an interrupted last write, so the start kept the earlier entries and did not wait for the lost fences.

**Fix:** a rest that ends in a change with a valid checksum is damage, and the record counts as lost. Release 0.3.0 writes no checksums, so its logs are read as before.

**Test:** `RecordFileTest.DamagedSizeCountsAsALostRecord`.
