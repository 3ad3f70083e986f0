# Unadopted canary dropped

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The canary is evicted before its adoption. The rollout does not pause, bakes without a host, and adopts the next wave.

**Cause:** The rollout paused only when a wave lost its last managed host.

**Fix:** A canary that has yet to be adopted counts too, whether it is evicted, made exempt or stops reporting its ports. A later wave goes on without such a host, because an exemption is the documented way past a refused take-over.

**Test:** `tests/regression/operator/unadopted-canary-dropped.py`.
