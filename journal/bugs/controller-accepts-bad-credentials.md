# A controller with unusable credentials reports that it serves, or exits 1 without naming the file

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** a bad copy in a rotation: `ca.pem` is empty or UTF-16, or `key.pem` is not that of `certificate.pem`.

**Observed:** with an empty `ca.pem` it logs "serving on", so "restart the controllers one at a time" goes on to the next replica. In the other two cases
it exits 1 with "cannot listen", and the unit restarts it each second. 3 of 3 runs. **Control:** all three serve, 2 of 2.

**Cause:** `run_controller` (src/controller/main.cc) does not call `common::validate_tls_files`.

**Fix:** The controller checks its own and etcd's PEM files as `overlayd` does, and so does `overlayctl`.

**Cost:** None.

**Tests:** `tests/regression/operator/controller-accepts-bad-credentials.py`.
