# An outdated export applies if its marker is indented or on the first line

Status: fixed.

**Trigger:** The operator deletes the optional `version = 1` from an export, or a formatter indents its comments. `apply` then removed the VMs that were added since.

**Cause:** The parser searched for a newline followed by `# exported at`. It now searches for the comment alone. No valid value can contain that text.
