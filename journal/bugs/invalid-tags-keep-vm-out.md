# Invalid metadata keeps a VM out of a network that ignores it

Status: fixed. Severity 2. Found by an independent model tester of cloud operations, from the code.

**How it showed:** A domain with invalid tags was never added, also without `--libvirt-tags`.

**Cause:** The agent left the port out before anyone had asked whether its network uses the tags.

**Fix:** It reports a name that no tag can have, which only a network that accepts the tags refuses.

**Test:** `test_invalid_tags_do_not_matter_in_a_network_that_ignores_them` in `tests/discovery/test_present_reports.py`.
