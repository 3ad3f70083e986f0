# The runbook's certificate rotation issues no host or operator certificate

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** delete `hosts/NAME/certificate.pem` or `operators/NAME/certificate.pem`, and run `overlayctl credentials DIRECTORY`.

**Observed:** "created 0 credentials", exit 0, and the directory has no certificate. 3 of 3 runs. **Control** (`operator/`): reissued.
Two more, seen by hand: the controller's certificate is reissued without its earlier `--controller-name`s, and repeating the
original command with the same `--controller-name` exits 2, although "running the command again keeps what exists".

**Cause:** `generate_credentials` (src/ctl/credentials.cc:222) issues only for the names on the command line, although it visits every
existing directory just below. Line 158 refuses `--controller-name` without comparing it with the certificate.

**Fix:** The command issues a certificate for every directory below `hosts/` and `operators/` that lacks one, and accepts a
`--controller-name` that the certificate already has.

**Cost:** A deleted controller certificate needs its `--controller-name` options again, because nothing else records them.

**Tests:** `tests/regression/operator/deleted-certificate-not-reissued.sh`.
