# A refused export empties the last backup, and a truncated export applies

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Cause:** The manual redirected `export` into the backup itself, which the shell empties first. A file that ends between two lines is valid TOML, so `apply` removed the missing entries.

**Fix:** The manual writes a new file and renames it. An export announces a closing comment in its first lines, and `apply` and `check` refuse it without that comment.
Exports of earlier releases announce none, and still apply. A count of the entries would have refused every edit that removes one.

**Cost:** A script that removes an export's last entry together with all following text must keep or append the comment.

**Test:** `InventoryFileTest.ExportThatIsTruncatedAtAnyByteListsNoHostOrIsRefused`.
