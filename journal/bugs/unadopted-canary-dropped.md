# Unadopted canary dropped

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** The canary is evicted before its adoption. The rollout does not pause, bakes without a host, and adopts the next wave.

**Likely cause:** The pause needs a host that was managed: src/controller/rollout/waves.cc:183. Confirmed.

**Test:** `tests/regression/operator/unadopted-canary-dropped.py`.
