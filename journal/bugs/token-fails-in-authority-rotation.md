# `host token` fails midway through the authority's rotation

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Cause:** The controller paired `ca.key` with the first certificate of `ca.pem`. After step 1 of the rotation, that is the new authority's, while the key is still the old one.

**Fix:** It selects the certificate to which the key belongs.

**Test:** `tests/regression/operator/token-fails-in-authority-rotation.py`.
