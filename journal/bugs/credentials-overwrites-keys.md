# `overlayctl credentials` destroys the authority's key, or replaces every host's control key, if one root file is missing

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `ca.pem` or `control.key` is missing from the root of an existing directory: moved away (the documented holder is "Nobody"), or deleted after
the runbook's "A certificate: delete it, run `overlayctl credentials`". Run the command again, as for a new host.

**Observed:** exit 0, "created 0 credentials". Without `ca.pem`, `ca.key` is overwritten by a new authority, whose `ca.pem` replaces that of
every directory, beside certificates that
it did not sign. Without `control.key`, a new key replaces that of every `hosts/NAME`; the next new host cannot reach any peer. 3 of 3 runs. **Control:** 0 of 2.

**Cause:** `load_or_create_authority` and `create_secret` (src/ctl/credentials.cc) test only whether that one file exists, and `copy_shared_file` spreads the result.

**Fix:** The command refuses, before it writes anything, if `ca.pem` or `control.key` is missing while files that depend on it exist. The
runbook's rotation now ends by replacing the directory.

**Cost:** None.

**Tests:** `tests/regression/operator/credentials-overwrites-keys.py`.
